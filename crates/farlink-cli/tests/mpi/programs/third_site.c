/* The third site, rank 3, dies. Rank 0 finalizes, while rank 1 waits for rank 2 of the second site, which computes. */
#include "check.h"

int main(void) {
    start_test(MPI_THREAD_SINGLE);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 3) sleep(1), _exit(1);
    CHECK(MPI_Recv(NULL, 0, MPI_INT, 3, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE) != MPI_SUCCESS);
    if (rank == 2) sleep(9), MPI_Ssend(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
    if (rank == 1 && MPI_Recv(NULL, 0, MPI_INT, 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE) == MPI_SUCCESS) write_checkpoint();
    return MPI_Finalize() != MPI_SUCCESS;
}
