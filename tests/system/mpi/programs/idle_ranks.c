/* Rank 0 waits or polls for a message of the other site, which is sent only after rank 0 has served a synchronous send of
 * rank 1. That send, which is native unless its receive is a wildcard, starts when rank 0 has not used the native library for a while. */
#include <pthread.h>

#include "check.h"

#define WORLD MPI_COMM_WORLD

enum { WAIT, WAIT_ALL, WAIT_SOME, PROBE, TEST, TEST_ALL, TEST_SOME, TEST_PROBE, CALL_COUNT };
enum { LOCAL_TAG, REMOTE_TAG, EARLY_TAG, REMOTE_COUNT = 40, IDLE_MICROSECONDS = 50000 };

static MPI_Comm site;

static void await_remote_messages(int call, int source) {
    MPI_Request requests[REMOTE_COUNT];
    int values[REMOTE_COUNT], indexes[REMOTE_COUNT], count = 0, flag = 0;
    if (call == PROBE) MPI_Probe(source, REMOTE_TAG, WORLD, MPI_STATUS_IGNORE);
    while (call == TEST_PROBE && !flag) usleep(200), MPI_Iprobe(source, REMOTE_TAG, WORLD, &flag, MPI_STATUS_IGNORE);
    for (int index = 0; index < REMOTE_COUNT; index++) MPI_Irecv(&values[index], 1, MPI_INT, source, REMOTE_TAG, WORLD, &requests[index]);
    if (call == WAIT) MPI_Wait(requests, MPI_STATUS_IGNORE);
    if (call == WAIT_SOME) MPI_Waitsome(REMOTE_COUNT, requests, &count, indexes, MPI_STATUSES_IGNORE);
    while (call == TEST && !flag) usleep(200), MPI_Test(requests, &flag, MPI_STATUS_IGNORE);
    while (call == TEST_ALL && !flag) usleep(200), MPI_Testall(REMOTE_COUNT, requests, &flag, MPI_STATUSES_IGNORE);
    while (call == TEST_SOME && !count) usleep(200), MPI_Testsome(REMOTE_COUNT, requests, &count, indexes, MPI_STATUSES_IGNORE);
    CHECK((call != WAIT_SOME && call != TEST_SOME) || (count > 0 && requests[indexes[0]] == MPI_REQUEST_NULL));
    MPI_Waitall(REMOTE_COUNT, requests, MPI_STATUSES_IGNORE);
    for (int index = 0; index < REMOTE_COUNT; index++) CHECK(values[index] == index);
}

static void check_call(int call, int is_wildcard, MPI_Comm comm) {
    int value = call;
    if (rank == 0) {
        MPI_Request request;
        value = -1;
        MPI_Irecv(&value, 1, MPI_INT, is_wildcard ? MPI_ANY_SOURCE : 1, LOCAL_TAG, comm, &request);
        await_remote_messages(call, is_wildcard ? MPI_ANY_SOURCE : 2);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        CHECK(value == call);
    } else if (rank == 1) {
        usleep(IDLE_MICROSECONDS);
        MPI_Ssend(&value, 1, MPI_INT, 0, LOCAL_TAG, comm);
        MPI_Send(NULL, 0, MPI_INT, 2, LOCAL_TAG, WORLD);
    } else if (rank == 2) {
        MPI_Recv(NULL, 0, MPI_INT, 1, LOCAL_TAG, WORLD, MPI_STATUS_IGNORE);
        for (int index = 0; index < REMOTE_COUNT; index++) MPI_Send(&index, 1, MPI_INT, 0, REMOTE_TAG, WORLD);
    }
    MPI_Barrier(WORLD);
}

/* A wildcard probe that has missed must still find a local message, also while remote ones make every call succeed. */
static void check_repeated_probe(int has_remote_message) {
    MPI_Status status = { .MPI_SOURCE = -1 };
    if (rank == 1) MPI_Recv(NULL, 0, MPI_INT, 0, LOCAL_TAG, WORLD, MPI_STATUS_IGNORE), usleep(IDLE_MICROSECONDS);
    if (rank == 1 || (rank == 2 && has_remote_message)) MPI_Send(NULL, 0, MPI_INT, 0, LOCAL_TAG, WORLD);
    if (rank == 0) {
        MPI_Send(NULL, 0, MPI_INT, 1, LOCAL_TAG, WORLD);
        for (int flag = 0; !flag || status.MPI_SOURCE != 1; usleep(200)) {
            if (has_remote_message) flag = 1, MPI_Probe(MPI_ANY_SOURCE, LOCAL_TAG, WORLD, &status);
            else MPI_Iprobe(MPI_ANY_SOURCE, LOCAL_TAG, WORLD, &flag, &status);
        }
        for (int source = 1; source <= 1 + has_remote_message; source++) MPI_Recv(NULL, 0, MPI_INT, source, LOCAL_TAG, WORLD, MPI_STATUS_IGNORE);
    }
    MPI_Barrier(WORLD);
}

static void *await_early_message(void *argument) {
    MPI_Recv(NULL, 0, MPI_INT, 3, EARLY_TAG, WORLD, MPI_STATUS_IGNORE);
    return NULL;
}

/* Another thread of rank 0 goes to sleep first, and its wait ends before the synchronous send starts. */
static void check_second_thread(void) {
    pthread_t thread;
    if (rank == 0) pthread_create(&thread, NULL, await_early_message, NULL), usleep(IDLE_MICROSECONDS / 5);
    if (rank == 3) usleep(IDLE_MICROSECONDS / 2), MPI_Send(NULL, 0, MPI_INT, 0, EARLY_TAG, WORLD);
    check_call(WAIT_SOME, 0, site);
    if (rank == 0) pthread_join(thread, NULL);
}

int main(void) {
    start_test(MPI_THREAD_MULTIPLE);
    MPI_Comm_split(WORLD, rank / 2, 0, &site);
    check_second_thread();
    for (int call = 0; call < CALL_COUNT; call++)
        check_call(call, 0, site), check_call(call, 0, WORLD), check_call(call, 1, WORLD);
    check_repeated_probe(0), check_repeated_probe(1);
    return finish_test();
}
