/* The third site, rank 3, dies. Rank 0 finalizes, while rank 1 waits for rank 2 of the second site, which computes.
 * With an argument, rank 2 instead finalizes at once, after a send that takes 10 s at 8 Mbps. */
#include "check.h"

static char field[10000000];

int main(int argument_count, char **arguments) {
    int length = argument_count > 1 ? sizeof field : 0;
    for (int index = 0; index < length; index++) field[index] = rand();
    start_test(MPI_THREAD_SINGLE);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 3) sleep(1), _exit(1);
    CHECK(MPI_Recv(NULL, 0, MPI_INT, 3, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE) != MPI_SUCCESS);
    if (rank == 2 && length > 0) MPI_Send(field, length, MPI_BYTE, 1, 0, MPI_COMM_WORLD);
    if (rank == 2 && length == 0) sleep(9), MPI_Ssend(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
    if (rank == 1 && MPI_Recv(field, length, MPI_BYTE, 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE) == MPI_SUCCESS) write_checkpoint();
    return MPI_Finalize() != MPI_SUCCESS;
}
