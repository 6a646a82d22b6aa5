/* A final message overtakes more fields than the initial credit. Once it is received, probes and cancellations must see all of them. */
#include "check.h"

#ifndef FIELD_COUNT
#define FIELD_COUNT 1200
#endif

enum { FIELD_LENGTH = 2500, FIELD_TAG = 1, LAST_FIELD_TAG = 2, FINAL_TAG = 3 };
enum { USES_PROBES, USES_CANCELLATION, ROUND_COUNT };

static int fields[FIELD_COUNT][FIELD_LENGTH];

static void send_fields(int destination) {
    static MPI_Request requests[FIELD_COUNT];
    for (int index = 0; index < FIELD_COUNT; index++) {
        int tag = index == FIELD_COUNT - 1 ? LAST_FIELD_TAG : FIELD_TAG;
        fields[index][0] = index;
        MPI_Isend(fields[index], FIELD_LENGTH, MPI_INT, destination, tag, MPI_COMM_WORLD, &requests[index]);
    }
    MPI_Send(NULL, 0, MPI_INT, destination, FINAL_TAG, MPI_COMM_WORLD);
    MPI_Waitall(FIELD_COUNT, requests, MPI_STATUSES_IGNORE);
}

static void receive_fields(int round) {
    int count = 0, is_found, is_cancelled;
    MPI_Request request;
    MPI_Status status;
    if (round == USES_CANCELLATION)
        MPI_Irecv(fields[1], FIELD_LENGTH, MPI_INT, MPI_ANY_SOURCE, LAST_FIELD_TAG, MPI_COMM_WORLD, &request);
    MPI_Recv(NULL, 0, MPI_INT, 0, FINAL_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (round == USES_CANCELLATION) {
        MPI_Cancel(&request);
        MPI_Wait(&request, &status);
        MPI_Test_cancelled(&status, &is_cancelled);
        CHECK(!is_cancelled && fields[1][0] == FIELD_COUNT - 1);
    }
    while (MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &is_found, &status), is_found) {
        MPI_Recv(fields[0], FIELD_LENGTH, MPI_INT, 0, status.MPI_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        CHECK(fields[0][0] == count++);
    }
    CHECK(count == FIELD_COUNT - (round == USES_CANCELLATION));
}

int main(void) {
    start_test(MPI_THREAD_SINGLE);
    for (int round = 0; round < ROUND_COUNT; round++) {
        if (rank == 0) send_fields(size - 1);
        if (rank == size - 1) receive_fields(round);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    return finish_test();
}
