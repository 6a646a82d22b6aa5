/* Under MPI_THREAD_MULTIPLE, rank 0 waits for any source after all other ranks have begun to finalize. */
#include <pthread.h>
#include <semaphore.h>

#include "check.h"

static sem_t semaphore;

static void *send_late(void *argument) {
    sleep(3);
    MPI_Send(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
    sem_wait(&semaphore);
    return NULL;
}

int main(void) {
    start_test(MPI_THREAD_MULTIPLE);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    if (rank == 0) {
        pthread_t thread;
        MPI_Request request;
        sem_init(&semaphore, 0, 0), pthread_create(&thread, NULL, send_late, NULL);
        CHECK(MPI_Recv(NULL, 0, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE) == MPI_SUCCESS);
        CHECK(has_error_text(MPI_Recv(NULL, 0, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE), "finalized"));
        CHECK(has_error_text(MPI_Probe(MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE), "finalized"));
        MPI_Irecv(NULL, 0, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &request);
        CHECK(has_error_text(MPI_Wait(&request, MPI_STATUS_IGNORE), "finalized"));
        sem_post(&semaphore), pthread_join(thread, NULL);
    }
    return finish_test();
}
