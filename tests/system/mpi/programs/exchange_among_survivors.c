/* Rank 3, the third site, dies. On a communicator of the others, rank 0 then sends more than the budgets allow. */
#include "check.h"

int main(void) {
    static char values[8 << 20];
    MPI_Comm survivors;
    start_test(MPI_THREAD_SINGLE);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_split(MPI_COMM_WORLD, rank == 3, 0, &survivors);
    if (rank != 3) MPI_Send(NULL, 0, MPI_INT, 3, 1, MPI_COMM_WORLD);
    for (int source = 0; rank == 3 && source < 3; source++) MPI_Recv(NULL, 0, MPI_INT, source, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (rank == 3) _exit(1);
    CHECK(MPI_Recv(NULL, 0, MPI_INT, 3, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE) != MPI_SUCCESS);
    if (rank == 0) {
        CHECK(MPI_Sendrecv(values, sizeof values, MPI_CHAR, 1, 0, NULL, 0, MPI_CHAR, MPI_PROC_NULL, 0, survivors, MPI_STATUS_IGNORE) == MPI_SUCCESS);
        puts(access("checkpoint-1", F_OK) == 0 ? "the exchange has waited" : "the exchange has returned early"), fflush(stdout);
    } else if (rank == 1) {
        sleep(2), write_checkpoint();
        CHECK(MPI_Recv(values, sizeof values, MPI_CHAR, 0, 0, survivors, MPI_STATUS_IGNORE) == MPI_SUCCESS);
    }
    MPI_Barrier(survivors);
    return MPI_Finalize() != MPI_SUCCESS;
}
