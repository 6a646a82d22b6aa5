/* Rank 1 aborts. Another site's rank then exits with a checkpoint in a stream's buffer, while a thread holds the lock of
 * a newer stream. */
#include <pthread.h>
#include <signal.h>

#include "check.h"

/* Since glibc 2.38, this function takes the lock of every stream. */
int fcloseall(void) { return fflush(NULL); }

static void *read_stream(void *stream) {
    char line[2];
    CHECK(fgets(line, sizeof line, stream) == NULL);
    return NULL;
}

static void start_blocked_reader(void) {
    int descriptors[2];
    CHECK(pipe(descriptors) == 0);
    FILE *stream = fdopen(descriptors[0], "r");
    pthread_t reader;
    CHECK(pthread_create(&reader, NULL, read_stream, stream) == 0);
    while (ftrylockfile(stream) == 0) {
        funlockfile(stream);
        usleep(1000);
    }
}

int main(void) {
    start_test(MPI_THREAD_FUNNELED);
    signal(SIGUSR1, SIG_IGN);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    FILE *checkpoint = rank == size / 2 ? fopen("buffered-checkpoint", "w") : NULL;
    if (checkpoint) start_blocked_reader();
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) MPI_Abort(MPI_COMM_WORLD, 7);
    MPI_Barrier(MPI_COMM_WORLD);
    if (checkpoint) fputs("state", checkpoint);
}
