/* The first site treats a LOGICAL as gfortran does, and the second as Intel Fortran does. */
#include "check.h"

int main(void) {
    start_test(MPI_THREAD_SINGLE);
    int true_value = rank < size / 2 ? 1 : -1;
    for (int root = 0; root < size; root++) {
        int flag = rank == root ? true_value : 0;
        MPI_Bcast(&flag, 1, MPI_LOGICAL, root, MPI_COMM_WORLD);
        CHECK(flag == true_value);
    }
    return finish_test();
}
