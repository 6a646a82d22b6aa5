/* Usage: unfinalized MODE. Rank 0 fails, and no rank exits with a nonzero status unless MODE says so. */
#include <signal.h>

#include "check.h"

/* A launcher ends the other ranks within this time after a nonzero exit. */
enum { CHECKPOINT_SECONDS = 3 };

int main(int argument_count, char **arguments) {
    const char *mode = arguments[1];
    start_test(MPI_THREAD_SINGLE);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0 && strcmp(mode, "crash") == 0) raise(SIGKILL);
    if (rank == 0) return 0;
    CHECK(MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE) != MPI_SUCCESS);
    if (strcmp(mode, "no-finalize") == 0) return sleep(rank % 2 * CHECKPOINT_SECONDS), 0;
    /* The other site ignores the error of finalize. One of its ranks then exits, while the other writes its checkpoint. */
    if (rank >= size / 2) CHECK(MPI_Finalize() != MPI_SUCCESS);
    if (rank == size / 2) return 0;
    if (rank == size - 1 && strcmp(mode, "endless-checkpoint") == 0) pause();
    /* This exceeds the 3 s of the test's failure_timeout, and the 3 s after it. */
    if (rank == size - 1 && strcmp(mode, "long-checkpoint") == 0) sleep(9);
    if (rank == size - 1 && strcmp(mode, "crashed-checkpoint") == 0) sleep(5), raise(SIGKILL);
    sleep(CHECKPOINT_SECONDS);
    write_checkpoint();
    return strcmp(mode, "own-status") == 0 ? 6 : 0;
}
