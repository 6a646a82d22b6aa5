/* Threads call MPI_Intercomm_create with one tag on duplicates of a site-local peer_comm, each with a pending wildcard
 * receive. The two leaders start their threads in opposite orders. */
#include <pthread.h>

#include "check.h"

enum { THREAD_COUNT = 3, TAG = 5 };
static MPI_Comm local_comms[THREAD_COUNT], peer_comms[THREAD_COUNT];

static void *create_intercommunicator(void *argument) {
    int thread = (intptr_t)argument, partner = 1 - rank % 2, value = thread, incoming = -1;
    MPI_Comm created;
    MPI_Request request;
    MPI_Irecv(&incoming, 1, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, peer_comms[thread], &request);
    MPI_Intercomm_create(local_comms[thread], 0, peer_comms[thread], partner, TAG, &created);
    MPI_Sendrecv_replace(&value, 1, MPI_INT, 0, 0, 0, 0, created, MPI_STATUS_IGNORE);
    MPI_Send(&thread, 1, MPI_INT, partner, TAG, peer_comms[thread]);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    CHECK(value == thread && incoming == thread);
    MPI_Comm_free(&created);
    return NULL;
}

int main(void) {
    pthread_t threads[THREAD_COUNT];
    MPI_Comm pair_comm, unused_comm;
    start_test(MPI_THREAD_MULTIPLE);
    MPI_Comm_split(MPI_COMM_WORLD, rank / 2, 0, &pair_comm);
    /* The leaders' Fortran handles of the later communicators differ. */
    if (rank % 2 == 0) MPI_Comm_dup(MPI_COMM_SELF, &unused_comm);
    for (int thread = 0; thread < THREAD_COUNT; thread++) {
        MPI_Comm_dup(pair_comm, &peer_comms[thread]);
        MPI_Comm_dup(MPI_COMM_SELF, &local_comms[thread]);
    }
    for (int index = 0; index < THREAD_COUNT; index++) {
        intptr_t thread = rank % 2 == 0 ? index : THREAD_COUNT - 1 - index;
        CHECK(pthread_create(&threads[index], NULL, create_intercommunicator, (void *)thread) == 0);
        usleep(100000);
    }
    for (int index = 0; index < THREAD_COUNT; index++) pthread_join(threads[index], NULL);
    return finish_test();
}
