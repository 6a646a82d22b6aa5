/* A self-checking coupled exchange for long runs. It is plain MPI, and knows nothing of Farlink.
 *
 * Usage: exchange EXCHANGE_COUNT FIELD_BYTES
 *
 * The first half of the ranks is one model, and the second half the other. In each exchange, every rank sends a smooth
 * field of FIELD_BYTES to two ranks of the other model, and small messages to one rank of each model. All receives
 * have wildcards, and the fields have strided datatypes that are created and freed in each exchange. Every received
 * value is compared bit for bit. Rank 0 prints the exchange times of each tenth of the run. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { FIELD_COUNT = 2, CONTROL_COUNT = 4, ROW_LENGTH = 64, FIELD_TAG = 7, COMMUNICATOR_LIFETIME = 100 };

static const double HALO_VALUE = -1.0;
static int rank, model_size, row_count, exchange;

static void fail_check(int line, const char *condition) {
    fprintf(stderr, "rank %d, exchange %d, line %d: failed: %s\n", rank, exchange, line, condition);
    MPI_Abort(MPI_COMM_WORLD, 99);
}

#define CHECK(condition) ((condition) ? (void)0 : fail_check(__LINE__, #condition))

/* Returns the rank `shift` indexes after this one, in the other model or in this rank's own. */
static int find_peer(int is_remote, int shift) {
    return ((rank >= model_size) != is_remote) * model_size + (rank + model_size + shift) % model_size;
}

/* A travelling wave. Each operation is exact or correctly rounded, so that every machine computes the same bits. */
static double compute_value(int source, int field, long index) {
    const long period = 1000003;
    long phase = (37 * index + 101L * exchange + 7919L * source + 104729L * field) % period;
    return (double)(phase * (period - phase) + 7 * period * period) / 25e9;
}

/* The row stride varies, so that a reused datatype handle has another layout than in the previous exchange. */
static MPI_Datatype create_field_type(int stride) {
    MPI_Datatype type;
    MPI_Type_vector(row_count, ROW_LENGTH, stride, MPI_DOUBLE, &type);
    MPI_Type_commit(&type);
    return type;
}

static double get_expected_value(int source, int field, int stride, long index) {
    long row = index / stride, column = index % stride;
    return column < ROW_LENGTH ? compute_value(source, field, row * ROW_LENGTH + column) : HALO_VALUE;
}

/* Receives from both senders in any interleaving, and checks each sender's order. */
static void exchange_control_messages(MPI_Comm communicator) {
    int messages[CONTROL_COUNT][2], next_tags[2] = {0, 0};
    MPI_Request requests[2 * CONTROL_COUNT];
    for (int tag = 0; tag < CONTROL_COUNT; tag++) {
        messages[tag][0] = exchange;
        messages[tag][1] = rank;
        for (int is_remote = 0; is_remote < 2; is_remote++)
            MPI_Isend(messages[tag], 2, MPI_INT, find_peer(is_remote, 1), tag, communicator,
                      &requests[2 * tag + is_remote]);
    }
    for (int index = 0; index < 2 * CONTROL_COUNT; index++) {
        int message[2];
        MPI_Status status = {.MPI_SOURCE = MPI_ANY_SOURCE};
        if (index % 2) MPI_Probe(MPI_ANY_SOURCE, MPI_ANY_TAG, communicator, &status);
        MPI_Recv(message, 2, MPI_INT, status.MPI_SOURCE, MPI_ANY_TAG, communicator, &status);
        int is_remote = status.MPI_SOURCE == find_peer(1, -1);
        CHECK(status.MPI_SOURCE == find_peer(is_remote, -1) && status.MPI_TAG == next_tags[is_remote]++);
        CHECK(message[0] == exchange && message[1] == status.MPI_SOURCE);
    }
    MPI_Waitall(2 * CONTROL_COUNT, requests, MPI_STATUSES_IGNORE);
}

static void run_exchange(MPI_Comm control_communicator, double *sent[], double *received[]) {
    const int send_stride = ROW_LENGTH + exchange % 3, receive_stride = ROW_LENGTH + exchange % 2;
    MPI_Datatype send_type = create_field_type(send_stride), receive_type = create_field_type(receive_stride);
    MPI_Request requests[2 * FIELD_COUNT];
    MPI_Status statuses[2 * FIELD_COUNT];
    for (int field = 0; field < FIELD_COUNT; field++) {
        for (long index = 0; index < (long)row_count * receive_stride; index++) received[field][index] = HALO_VALUE;
        for (long index = 0; index < (long)row_count * send_stride; index++)
            sent[field][index] = get_expected_value(rank, field, send_stride, index);
        MPI_Irecv(received[field], 1, receive_type, MPI_ANY_SOURCE, FIELD_TAG, MPI_COMM_WORLD, &requests[field]);
        MPI_Isend(sent[field], 1, send_type, find_peer(1, field), FIELD_TAG, MPI_COMM_WORLD,
                  &requests[FIELD_COUNT + field]);
    }
    MPI_Type_free(&send_type);
    MPI_Type_free(&receive_type);
    exchange_control_messages(control_communicator);
    MPI_Waitall(2 * FIELD_COUNT, requests, statuses);

    CHECK(statuses[0].MPI_SOURCE != statuses[1].MPI_SOURCE);
    for (int slot = 0; slot < FIELD_COUNT; slot++) {
        int source = statuses[slot].MPI_SOURCE, field = source != find_peer(1, 0);
        CHECK(source == find_peer(1, -field));
        for (long index = 0; index < (long)row_count * receive_stride; index++) {
            double expected = get_expected_value(source, field, receive_stride, index);
            CHECK(memcmp(&received[slot][index], &expected, sizeof expected) == 0);
        }
    }
    /* This also keeps the next exchange's messages from matching this one's wildcards. */
    long sum = exchange + rank, size = 2 * model_size;
    MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
    CHECK(sum == size * exchange + size * (size - 1) / 2);
}

static int compare_times(const void *left, const void *right) {
    return (*(const double *)left > *(const double *)right) - (*(const double *)left < *(const double *)right);
}

int main(int argument_count, char **arguments) {
    int size;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    CHECK(argument_count == 3 && size >= 4 && size % 2 == 0);
    const int exchange_count = atoi(arguments[1]), report_interval = (exchange_count + 9) / 10;
    model_size = size / 2;
    row_count = atol(arguments[2]) / sizeof(double) / ROW_LENGTH;
    CHECK(exchange_count > 0 && row_count > 0);
    double *sent[FIELD_COUNT], *received[FIELD_COUNT], *times = calloc(report_interval, sizeof(double));
    for (int field = 0; field < FIELD_COUNT; field++) {
        sent[field] = calloc(row_count, (ROW_LENGTH + 2) * sizeof(double));
        received[field] = calloc(row_count, (ROW_LENGTH + 2) * sizeof(double));
        CHECK(sent[field] && received[field] && times);
    }

    MPI_Comm control_communicator = MPI_COMM_NULL;
    for (exchange = 0; exchange < exchange_count; exchange++) {
        if (exchange % COMMUNICATOR_LIFETIME == 0) {
            if (exchange > 0) MPI_Comm_free(&control_communicator);
            MPI_Comm_dup(MPI_COMM_WORLD, &control_communicator);
        }
        double start = MPI_Wtime();
        run_exchange(control_communicator, sent, received);
        int count = exchange % report_interval + 1;
        times[count - 1] = MPI_Wtime() - start;
        if (rank == 0 && (count == report_interval || exchange + 1 == exchange_count)) {
            qsort(times, count, sizeof(double), compare_times);
            printf("exchanges to %d: median %.4f s, maximum %.3f s\n", exchange + 1, times[count / 2], times[count - 1]);
            fflush(stdout);
        }
    }
    MPI_Comm_free(&control_communicator);
    MPI_Finalize();
    printf("rank %d passed\n", rank);
    return 0;
}
