/* Rank 0 takes every message with a wildcard, while another site sends it more than the link carries. The synchronous sends of
 * rank 1 must keep completing through an outage that begins within a payload. The link must be cut for 10 s. */
#include "check.h"

enum { FIELD_LENGTH = 1 << 20, FIELD_TAG = 1, LAST_TAG, STOP_TAG };
enum { MIN_OUTAGE_S = 9, MAX_SEND_TIME_S = 4, MAX_DURATION_S = 60 };
enum kind { RECEIVE, NON_BLOCKING, PERSISTENT, PROBE, PROBE_AND_WILDCARD, MPROBE, KIND_COUNT };

static char field[FIELD_LENGTH];

static MPI_Status receive_message(enum kind kind) {
    MPI_Request request;
    MPI_Message message;
    MPI_Status status = {.MPI_SOURCE = MPI_ANY_SOURCE}, probed = status;
    if (kind == NON_BLOCKING || kind == PERSISTENT) {
        (kind == PERSISTENT ? MPI_Recv_init : MPI_Irecv)(field, FIELD_LENGTH, MPI_BYTE, MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &request);
        if (kind == PERSISTENT) MPI_Start(&request);
        MPI_Wait(&request, &status);
        if (kind == PERSISTENT) MPI_Request_free(&request);
    } else if (kind == MPROBE) {
        MPI_Mprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &message, &status);
        MPI_Mrecv(field, FIELD_LENGTH, MPI_BYTE, &message, &status);
    } else {
        if (kind != RECEIVE) MPI_Probe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &probed);
        int source = kind == PROBE ? probed.MPI_SOURCE : MPI_ANY_SOURCE;
        MPI_Recv(field, FIELD_LENGTH, MPI_BYTE, source, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
        CHECK(kind == RECEIVE || status.MPI_SOURCE == probed.MPI_SOURCE);
    }
    return status;
}

static void receive_messages(void) {
    double start_time = MPI_Wtime(), remote_time = 0;
    unsigned char next_values[2] = {0};
    for (int index = 0, last_count = 0, has_stopped = 0; last_count < 2; index++) {
        MPI_Status status = receive_message(index % KIND_COUNT);
        int is_remote = status.MPI_SOURCE == size - 1, length = get_count(&status, MPI_BYTE);
        CHECK(length == (is_remote ? FIELD_LENGTH : 1) && field[0] == field[length - 1]);
        CHECK((unsigned char)field[0] == next_values[is_remote]++);
        last_count += status.MPI_TAG == LAST_TAG;
        if (is_remote && remote_time > 0 && MPI_Wtime() - remote_time >= MIN_OUTAGE_S && !has_stopped++) {
            MPI_Send(NULL, 0, MPI_BYTE, 1, STOP_TAG, MPI_COMM_WORLD);
            MPI_Send(NULL, 0, MPI_BYTE, size - 1, STOP_TAG, MPI_COMM_WORLD);
        }
        if (is_remote) remote_time = MPI_Wtime();
        CHECK(has_stopped || MPI_Wtime() - start_time < MAX_DURATION_S);
    }
}

static void send_messages(int is_local) {
    MPI_Request stop;
    MPI_Irecv(NULL, 0, MPI_BYTE, 0, STOP_TAG, MPI_COMM_WORLD, &stop);
    for (int index = 0, is_last = 0; !is_last; index++) {
        MPI_Test(&stop, &is_last, MPI_STATUS_IGNORE);
        int length = is_local ? 1 : FIELD_LENGTH;
        memset(field, index, length);
        double send_time = MPI_Wtime();
        (is_local ? MPI_Ssend : MPI_Send)(field, length, MPI_BYTE, 0, is_last ? LAST_TAG : FIELD_TAG, MPI_COMM_WORLD);
        CHECK(!is_local || MPI_Wtime() - send_time <= MAX_SEND_TIME_S);
        if (is_local) usleep(10000);
    }
}

int main(void) {
    start_test(MPI_THREAD_SINGLE);
    if (rank == 0) receive_messages();
    if (rank == 1 || rank == size - 1) send_messages(rank == 1);
    return finish_test();
}
