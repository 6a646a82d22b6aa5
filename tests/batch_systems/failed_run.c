/* Usage: failed_run MODE. Two sites of two ranks, of which no rank exits with a nonzero status.
 *
 * exit:  rank 0 skips MPI_Finalize, and the other site ignores its errors. Rank 3 then writes a checkpoint.
 * pause: rank 1 stops in MPI_Finalize, so that only the launcher can end it. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void stop_process(int signal_number) { raise(SIGSTOP); }

int main(int argument_count, char **arguments) {
    const int is_exit = strcmp(arguments[1], "exit") == 0;
    int rank;
    MPI_Init(&argument_count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Barrier(MPI_COMM_WORLD);
    if (is_exit && rank < 2) return 0;
    if (!is_exit && rank == 1) signal(SIGALRM, stop_process), alarm(1);
    if (!is_exit && rank >= 2) sleep(2);
    MPI_Finalize();
    if (is_exit && rank == 3) sleep(3), puts("rank 3 wrote its checkpoint");
    return 0;
}
