/* Erroneous uses that succeed. "empty-block": rank 2 gathers one value to a root that expects none.
 * "logical": the sites' compilers differ in `.true.` and in their test of a LOGICAL, as with Intel's -fpscomp logicals. */
#include "check.h"

int main(int argument_count, char **arguments) {
    start_test(MPI_THREAD_SINGLE);
    if (strcmp(arguments[1], "empty-block") == 0) {
        int values[] = {-1, -1, -1, -1}, counts[] = {1, 1, 0, 1}, displacements[] = {0, 1, 2, 3};
        int code = MPI_Gatherv(&rank, 1, MPI_INT, values, counts, displacements, MPI_INT, 0, MPI_COMM_WORLD);
        if (rank == 0 && code == MPI_SUCCESS && values[2] == -1) puts("the mismatch is not reported");
    } else {
        /* The first site tests the lowest bit, so this is `.false.`. The second tests for zero. */
        int flag = rank == 0 ? -2 : 0;
        MPI_Bcast(&flag, 1, MPI_LOGICAL, 0, MPI_COMM_WORLD);
        if (rank == 2 && flag != 0) puts("the value is misread");
    }
    return finish_test();
}
