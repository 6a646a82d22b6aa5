/* Tests for functions by their addresses, as mpi4py does. Open MPI 4 lacks MPI_Send_c. With -DMODULE, it is a module for
 * load_order.c. */
#include "check.h"

int MPI_Send_c();
#pragma weak MPI_Send_c
#pragma weak MPI_Send

int expect_native_functions(void) { return MPI_Send_c != NULL || MPI_Send == NULL; }

#ifndef MODULE
int main(void) {
    int has_failed = expect_native_functions();
    start_test(MPI_THREAD_SINGLE);
    CHECK(!has_failed);
    return finish_test();
}
#endif
