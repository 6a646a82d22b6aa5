/* Rank 2 crashes, while the first site receives from rank 3, which computes. */
#include "check.h"

int main(void) {
    start_test(MPI_THREAD_SINGLE);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 2) sleep(1), exit(3);
    while (rank == 3) pause();
    double start_time = MPI_Wtime();
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    CHECK(MPI_Recv(&(int){0}, 1, MPI_INT, 3, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE) != MPI_SUCCESS);
    CHECK(MPI_Wtime() - start_time <= 10);
    write_checkpoint();
    MPI_Finalize();
}
