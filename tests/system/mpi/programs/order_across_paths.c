/* Rank 0 sends to rank 1 on MPI_COMM_WORLD, and then on a communicator of their site. Rank 1 receives the second message, and
 * then probes for the first, or cancels its receive. With BACKLOG_COUNT, that many unreceived messages precede the first.
 * With HAS_PROBING_THREAD, a second thread of rank 1 probes once in each round, while the first waits in its native receive. */
#include "check.h"

#include <pthread.h>

#ifndef HAS_PROBING_THREAD
#define HAS_PROBING_THREAD 0
#endif

#ifndef BACKLOG_COUNT
#define BACKLOG_COUNT 0
#endif

enum { BACKLOG_TAG, FIRST_TAG, SECOND_TAG, ANSWER_TAG, UNUSED_TAG, ROUND_COUNT = BACKLOG_COUNT ? 1 : 2000 };

static MPI_Comm site_communicator;

static void send_messages(void) {
    MPI_Recv(NULL, 0, MPI_BYTE, 1, ANSWER_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int index = 0; index < BACKLOG_COUNT; index++) MPI_Send(NULL, 0, MPI_BYTE, 1, BACKLOG_TAG, MPI_COMM_WORLD);
    MPI_Send(NULL, 0, MPI_BYTE, 1, FIRST_TAG, MPI_COMM_WORLD);
    MPI_Send(NULL, 0, MPI_BYTE, 1, SECOND_TAG, site_communicator);
}

static void *probe_and_answer(void *argument) {
    int is_found;
    if (HAS_PROBING_THREAD) MPI_Iprobe(MPI_ANY_SOURCE, UNUSED_TAG, MPI_COMM_WORLD, &is_found, MPI_STATUS_IGNORE);
    MPI_Send(NULL, 0, MPI_BYTE, 0, ANSWER_TAG, MPI_COMM_WORLD);
    return argument;
}

/* Returns whether the first message was missed. */
static int receive_messages(int uses_cancellation) {
    int is_found, is_cancelled = 0;
    MPI_Request request;
    MPI_Status status;
    pthread_t thread;
    if (HAS_PROBING_THREAD) {
        CHECK(pthread_create(&thread, NULL, probe_and_answer, NULL) == 0);
    } else {
        probe_and_answer(NULL);
    }
    MPI_Recv(NULL, 0, MPI_BYTE, 0, SECOND_TAG, site_communicator, MPI_STATUS_IGNORE);
    if (HAS_PROBING_THREAD) pthread_join(thread, NULL);
    if (uses_cancellation) {
        MPI_Irecv(NULL, 0, MPI_BYTE, 0, FIRST_TAG, MPI_COMM_WORLD, &request);
        MPI_Cancel(&request);
        MPI_Wait(&request, &status);
        MPI_Test_cancelled(&status, &is_cancelled);
        is_found = !is_cancelled;
    } else {
        MPI_Iprobe(0, FIRST_TAG, MPI_COMM_WORLD, &is_found, &status);
    }
    for (int index = 0; index < BACKLOG_COUNT; index++) MPI_Recv(NULL, 0, MPI_BYTE, 0, BACKLOG_TAG, MPI_COMM_WORLD, &status);
    if (!uses_cancellation || is_cancelled) MPI_Recv(NULL, 0, MPI_BYTE, 0, FIRST_TAG, MPI_COMM_WORLD, &status);
    return !is_found;
}

int main(void) {
    int miss_count = 0;
    start_test(HAS_PROBING_THREAD ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE);
    MPI_Comm_split(MPI_COMM_WORLD, rank < size / 2, 0, &site_communicator);
    /* Both ranks are connected after this exchange. */
    if (rank < 2) MPI_Sendrecv(NULL, 0, MPI_BYTE, 1 - rank, SECOND_TAG, NULL, 0, MPI_BYTE, 1 - rank, SECOND_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int round = 0; round < ROUND_COUNT; round++) {
        if (rank == 0) send_messages();
        if (rank == 1) miss_count += receive_messages(round % 2);
    }
    if (rank == 1) printf("missed messages: %d\n", miss_count);
    return finish_test();
}
