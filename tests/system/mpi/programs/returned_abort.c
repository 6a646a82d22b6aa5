/* Rank 1 aborts. The others ignore the error, and exit with status 0 while a checkpoint is in a stream's buffer. With
 * an argument, they finalize first. */
#include <signal.h>

#include "check.h"

int main(int argument_count, char **arguments) {
    start_test(MPI_THREAD_SINGLE);
    signal(SIGUSR1, SIG_IGN);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    if (rank == size / 2) fputs("state", fopen("buffered-checkpoint", "w"));
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) MPI_Abort(MPI_COMM_WORLD, 7);
    MPI_Barrier(MPI_COMM_WORLD);
    if (argument_count > 1) MPI_Finalize();
}
