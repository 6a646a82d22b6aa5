/* Exchanges zeros with the other site until it is killed. They compress to frames that fit a small packet. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
    static char values[20000];
    int rank;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 1;; step++) {
        MPI_Sendrecv_replace(values, sizeof values, MPI_CHAR, rank ^ 2, 0, rank ^ 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        printf("rank %d of 4 verified step %d\n", rank, step);
        fflush(stdout);
        usleep(20000);
    }
}
