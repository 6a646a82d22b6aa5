/* Treats a LOGICAL as Intel Fortran does: .true. is -1, and .not. is bitwise. */
#include "check.h"

int main(void) {
    start_test(MPI_THREAD_SINGLE);
    int flag = rank == 0 ? -1 : 0, result;
    MPI_Bcast(&flag, 1, MPI_LOGICAL, 0, MPI_COMM_WORLD);
    CHECK(flag == -1);
    MPI_Allreduce(&flag, &result, 1, MPI_LOGICAL, MPI_LAND, MPI_COMM_WORLD);
    CHECK(result == -1);
    flag = ~result;
    MPI_Allreduce(&flag, &result, 1, MPI_LOGICAL, MPI_LOR, MPI_COMM_WORLD);
    CHECK(result == 0);
    return finish_test();
}
