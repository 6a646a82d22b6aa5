/* Rank 0 receives a notice that has overtaken a backlog beyond its envelope limit. During the outage that follows, ranks 0 and 1
 * keep exchanging messages of every kind, although each wildcard may select an overtaken message.
 * The link must be cut for 15 s from at least 6 s after the join, and receive_buffer must be 1 MiB. */
#include "check.h"

enum { FIELD_COUNT = 5000, RECORD_COUNT = 20, RECORD_LENGTH = 70000, LONG_LENGTH = 2 << 20 };
/* The records have the tags 10, 20 and so on. */
enum { NOTICE_TAG = 1, PING_TAG, LOCAL_TAG = 55, UNUSED_TAG = 65 };
enum { MIN_CUT_TIME_S = 6, DETECTION_S = 3, LOCAL_DURATION_S = 3, MAX_ROUND_TRIP_S = 4 };
enum kind { NAMED, LONG, SYNCHRONOUS, ANY_SOURCE, ANY_TAG, PROBE, IPROBE, MPROBE, IMPROBE, CANCELLATION, PERSISTENT, KIND_COUNT };

static char records[RECORD_COUNT][RECORD_LENGTH], payload[LONG_LENGTH];
static MPI_Comm field_communicator, site_communicator;

static void send_backlog(void) {
    static MPI_Request requests[FIELD_COUNT + RECORD_COUNT];
    for (int index = 0; index < FIELD_COUNT; index++) MPI_Isend(payload, 8, MPI_BYTE, 0, 0, field_communicator, &requests[index]);
    for (int index = 0; index < RECORD_COUNT; index++)
        MPI_Isend(records[index], RECORD_LENGTH, MPI_BYTE, 0, 10 + 10 * index, MPI_COMM_WORLD, &requests[FIELD_COUNT + index]);
    MPI_Send(NULL, 0, MPI_BYTE, 0, NOTICE_TAG, MPI_COMM_WORLD);
    MPI_Waitall(FIELD_COUNT + RECORD_COUNT, requests, MPI_STATUSES_IGNORE);
}

/* Returns a synchronous send to the other site that has stayed incomplete. The runner starts its clock at an unknown time. */
static MPI_Request wait_for_outage(void) {
    static const int is_last = 0;
    MPI_Request request;
    sleep(MIN_CUT_TIME_S);
    for (int is_complete = 1; is_complete;) {
        MPI_Issend(&is_last, 1, MPI_INT, size - 2, PING_TAG, MPI_COMM_WORLD, &request);
        is_complete = 0;
        for (int index = 0; index < 20 * DETECTION_S && !is_complete; index++) {
            usleep(50000);
            MPI_Test(&request, &is_complete, MPI_STATUS_IGNORE);
        }
    }
    return request;
}

static void receive_pings(void) {
    for (int is_last = 0; !is_last;) MPI_Recv(&is_last, 1, MPI_INT, 0, PING_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

/* Rank 1 sends nothing before this call, so a call that waits for its message must have returned. */
static void request_message(void) { MPI_Send(NULL, 0, MPI_BYTE, 1, LOCAL_TAG, MPI_COMM_WORLD); }

static void receive_local_message(enum kind kind) {
    int is_found = 0, is_cancelled;
    MPI_Request request;
    MPI_Message message;
    MPI_Status status;
    if (kind == ANY_SOURCE || kind == ANY_TAG) {
        MPI_Irecv(payload, 1, MPI_BYTE, MPI_ANY_SOURCE, kind == ANY_TAG ? MPI_ANY_TAG : LOCAL_TAG, MPI_COMM_WORLD, &request);
    } else if (kind == PERSISTENT) {
        MPI_Recv_init(payload, 1, MPI_BYTE, MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &request);
        MPI_Start(&request);
    } else if (kind == CANCELLATION) {
        MPI_Irecv(payload, 1, MPI_BYTE, MPI_ANY_SOURCE, UNUSED_TAG, MPI_COMM_WORLD, &request);
        MPI_Cancel(&request);
        MPI_Wait(&request, &status);
        MPI_Test_cancelled(&status, &is_cancelled);
        CHECK(is_cancelled);
        /* A freed receive must not take the next message, although its cancellation is undecided. */
        MPI_Irecv(payload, 1, MPI_BYTE, MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &request);
        MPI_Cancel(&request);
        MPI_Request_free(&request);
    }
    request_message();
    if (kind == PROBE) MPI_Probe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
    if (kind == MPROBE) MPI_Mprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &message, &status);
    while (kind == IPROBE && !is_found) MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &is_found, &status);
    while (kind == IMPROBE && !is_found) MPI_Improbe(MPI_ANY_SOURCE, LOCAL_TAG, MPI_COMM_WORLD, &is_found, &message, &status);
    if (kind == ANY_SOURCE || kind == ANY_TAG || kind == PERSISTENT)
        MPI_Wait(&request, &status);
    else if (kind == MPROBE || kind == IMPROBE)
        MPI_Mrecv(payload, 1, MPI_BYTE, &message, &status);
    else if (kind == PROBE || kind == IPROBE || kind == CANCELLATION)
        MPI_Recv(payload, 1, MPI_BYTE, MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
    else
        MPI_Recv(payload, LONG_LENGTH, MPI_BYTE, 1, LOCAL_TAG, MPI_COMM_WORLD, &status);
    if (kind == PERSISTENT) MPI_Request_free(&request);
    CHECK(status.MPI_SOURCE == 1 && status.MPI_TAG == LOCAL_TAG && payload[0] == (char)kind);
}

static void send_local_message(enum kind kind) {
    MPI_Recv(NULL, 0, MPI_BYTE, MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    /* A probe of rank 0 then begins without a message. */
    usleep(2000);
    payload[0] = kind;
    (kind == SYNCHRONOUS ? MPI_Ssend : MPI_Send)(payload, kind == LONG ? LONG_LENGTH : 1, MPI_BYTE, 0, LOCAL_TAG, MPI_COMM_WORLD);
}

static void exchange_locally(void) {
    MPI_Barrier(site_communicator);
    double start_time = MPI_Wtime();
    for (int is_last = 0; !is_last;) {
        for (enum kind kind = 0; kind < KIND_COUNT; kind++) {
            double call_time = MPI_Wtime();
            (rank == 0 ? receive_local_message : send_local_message)(kind);
            is_last = MPI_Wtime() > start_time + LOCAL_DURATION_S;
            MPI_Allreduce(MPI_IN_PLACE, &is_last, 1, MPI_INT, MPI_LOR, site_communicator);
            double duration = MPI_Wtime() - call_time;
            if (duration > MAX_ROUND_TRIP_S) fprintf(stderr, "the exchange of kind %d took %.1f s\n", kind, duration);
            CHECK(duration <= MAX_ROUND_TRIP_S);
        }
    }
}

static void receive_backlog(MPI_Request request) {
    int is_complete, is_found, is_last = 1;
    MPI_Test(&request, &is_complete, MPI_STATUS_IGNORE);
    CHECK(!is_complete && "the outage has lasted until now");
    for (int index = 0; index < RECORD_COUNT; index++) {
        MPI_Status status;
        MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &is_found, &status);
        CHECK(is_found && status.MPI_TAG == 10 + 10 * index);
        MPI_Recv(records[index], RECORD_LENGTH, MPI_BYTE, size - 1, status.MPI_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    for (int index = 0; index < FIELD_COUNT; index++) MPI_Recv(payload, 8, MPI_BYTE, size - 1, 0, field_communicator, MPI_STATUS_IGNORE);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Send(&is_last, 1, MPI_INT, size - 2, PING_TAG, MPI_COMM_WORLD);
}

int main(void) {
    start_test(MPI_THREAD_SINGLE);
    MPI_Comm_dup(MPI_COMM_WORLD, &field_communicator);
    MPI_Comm_split(MPI_COMM_WORLD, rank < size / 2, 0, &site_communicator);
    if (rank == size - 1) send_backlog();
    if (rank == size - 2) receive_pings();
    if (rank == 1) exchange_locally();
    if (rank == 0) {
        MPI_Request request = wait_for_outage();
        /* A receive before the notice's arrival would demand the backlog. */
        MPI_Recv(NULL, 0, MPI_BYTE, size - 1, NOTICE_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        exchange_locally();
        receive_backlog(request);
    }
    return finish_test();
}
