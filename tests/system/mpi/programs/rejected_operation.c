/* Open MPI at the first site sums values of MPI_BYTE, whereas MPICH at the second one rejects that. */
#include "check.h"

#if MPI_VERSION < 4
#include <mpi-ext.h>
#define MPI_Allreduce_init MPIX_Allreduce_init
#endif

static char value = 1, sum;

/* The next collective must not get the messages of the failed one. */
static void expect_failure(int code) {
    CHECK(rank < 2 ? has_error_text(code, "does not define op") : get_error_class(code) == MPI_ERR_OP);
    signed char total = 0;
    CHECK(MPI_Allreduce(&(signed char){10}, &total, 1, MPI_SIGNED_CHAR, MPI_SUM, MPI_COMM_WORLD) == MPI_SUCCESS && total == 40);
}

int main(void) {
    MPI_Request request;
    MPI_Comm alternating;
    start_test(MPI_THREAD_SINGLE);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    expect_failure(MPI_Allreduce(&value, &sum, 1, MPI_BYTE, MPI_SUM, MPI_COMM_WORLD));
    CHECK(MPI_Iallreduce(&value, &sum, 1, MPI_BYTE, MPI_SUM, MPI_COMM_WORLD, &request) == MPI_SUCCESS);
    expect_failure(MPI_Wait(&request, MPI_STATUS_IGNORE));
    CHECK(MPI_Allreduce_init(&value, &sum, 1, MPI_BYTE, MPI_SUM, MPI_COMM_WORLD, MPI_INFO_NULL, &request) == MPI_SUCCESS);
    for (int round = 0; round < 2; round++) MPI_Start(&request), expect_failure(MPI_Wait(&request, MPI_STATUS_IGNORE));
    MPI_Request_free(&request);
    /* Only the result of the first rank has no operand from the second site. */
    MPI_Comm_split(MPI_COMM_WORLD, 0, rank % 2, &alternating);
    int code = MPI_Scan(&value, &sum, 1, MPI_BYTE, MPI_SUM, alternating);
    CHECK(code != MPI_SUCCESS || (rank == 0 && sum == 1));
    return finish_test();
}
