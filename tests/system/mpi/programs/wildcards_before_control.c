/* The last rank sends rank 0 a field that takes 50 s, and then a control message. Meanwhile, rank 0 must get a site-local
 * message if it waits for its first wildcard receive, and otherwise the control message. Each way to wait has its own
 * communicator and field. Rank 0 then writes its checkpoint and aborts the job, so no field completes. */
#include "check.h"

enum { FIELD_LENGTH = 12 << 20, FIELD_TAG = 1, CONTROL_TAG, MARKER_TAG, LOCAL_TAG };
enum kind { LOCAL, WAIT, TEST, WAIT_ANY, TEST_SOME, WAIT_ALL, PROBE, KIND_COUNT };

static char fields[KIND_COUNT][FIELD_LENGTH], second_buffers[KIND_COUNT][FIELD_LENGTH];
static MPI_Comm communicators[KIND_COUNT];
static MPI_Request field_requests[KIND_COUNT];

static void post_wildcard(char *buffer, enum kind kind, MPI_Request *request) {
    MPI_Irecv(buffer, FIELD_LENGTH, MPI_BYTE, MPI_ANY_SOURCE, MPI_ANY_TAG, communicators[kind], request);
}

static MPI_Status receive_control(enum kind kind) {
    MPI_Request request;
    MPI_Status status;
    int result = 0, index;
    post_wildcard(fields[kind], kind, &field_requests[kind]);
    if (kind == PROBE) MPI_Probe(MPI_ANY_SOURCE, MPI_ANY_TAG, communicators[kind], &status);
    post_wildcard(second_buffers[kind], kind, &request);
    if (kind == WAIT || kind == PROBE) MPI_Wait(&request, &status);
    if (kind == WAIT_ANY) MPI_Waitany(1, &request, &index, &status);
    if (kind == WAIT_ALL) MPI_Waitall(1, &request, &status);
    while (kind == TEST && !result) MPI_Test(&request, &result, &status);
    while (kind == TEST_SOME && !result) MPI_Testsome(1, &request, &result, &index, &status);
    return status;
}

static void receive_messages(void) {
    MPI_Request request;
    MPI_Status status;
    int is_complete;
    MPI_Recv(NULL, 0, MPI_BYTE, size - 1, MARKER_TAG, communicators[LOCAL], &status);
    post_wildcard(second_buffers[LOCAL], LOCAL, &request);
    post_wildcard(fields[LOCAL], LOCAL, &field_requests[LOCAL]);
    MPI_Send(NULL, 0, MPI_BYTE, 1, MARKER_TAG, MPI_COMM_WORLD);
    MPI_Wait(&request, &status);
    CHECK(status.MPI_SOURCE == 1);
    for (enum kind kind = WAIT; kind < KIND_COUNT; kind++) {
        MPI_Send(NULL, 0, MPI_BYTE, size - 1, MARKER_TAG, MPI_COMM_WORLD);
        CHECK(receive_control(kind).MPI_TAG == CONTROL_TAG);
        MPI_Test(&field_requests[kind], &is_complete, &status);
        CHECK(!is_complete);
    }
    write_checkpoint();
    MPI_Abort(MPI_COMM_WORLD, 1);
}

static void send_messages(void) {
    for (enum kind kind = LOCAL; kind < KIND_COUNT; kind++) {
        if (kind != LOCAL) MPI_Recv(NULL, 0, MPI_BYTE, 0, MARKER_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Isend(fields[kind], FIELD_LENGTH, MPI_BYTE, 0, FIELD_TAG, communicators[kind], &field_requests[kind]);
        MPI_Send(NULL, 0, MPI_BYTE, 0, CONTROL_TAG, communicators[kind]);
        if (kind == LOCAL) MPI_Send(NULL, 0, MPI_BYTE, 0, MARKER_TAG, communicators[kind]);
    }
    MPI_Waitall(KIND_COUNT, field_requests, MPI_STATUSES_IGNORE);
}

int main(void) {
    start_test(MPI_THREAD_SINGLE);
    for (enum kind kind = LOCAL; kind < KIND_COUNT; kind++) MPI_Comm_dup(MPI_COMM_WORLD, &communicators[kind]);
    if (rank == 0) receive_messages();
    if (rank == size - 1) send_messages();
    if (rank == 1) {
        MPI_Recv(NULL, 0, MPI_BYTE, 0, MARKER_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Send(NULL, 0, MPI_BYTE, 0, LOCAL_TAG, communicators[LOCAL]);
    }
    return finish_test();
}
