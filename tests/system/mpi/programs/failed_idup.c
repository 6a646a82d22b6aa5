/* MPI_Comm_idup while only the first site has no context id left. */
#include "check.h"

int main(void) {
    start_test(MPI_THREAD_SINGLE);
    MPI_Comm result;
    MPI_Request request;
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
    while (rank < 2 && MPI_Comm_dup(MPI_COMM_SELF, &result) == MPI_SUCCESS) continue;
    int code = MPI_Comm_idup(MPI_COMM_WORLD, &result, &request);
    if (code == MPI_SUCCESS) code = MPI_Wait(&request, MPI_STATUS_IGNORE);
    fprintf(stderr, "the duplication %s\n", code == MPI_SUCCESS ? "succeeds" : "fails");
    /* The members' calls now differ, but the second duplication must not supply the data of the allgather. */
    long values[4] = {0};
    if (code == MPI_SUCCESS) MPI_Comm_idup(MPI_COMM_WORLD, &result, &request);
    CHECK(MPI_Allgather(&(long){rank}, 1, MPI_LONG, values, 1, MPI_LONG, MPI_COMM_WORLD) == MPI_SUCCESS);
    for (int index = 0; index < 4; index++) CHECK(values[index] == index);
    fputs("the allgather is correct\n", stderr);
    MPI_Barrier(MPI_COMM_WORLD);
    /* That duplication can never complete. */
    if (rank == 0) MPI_Abort(MPI_COMM_WORLD, 7);
    MPI_Barrier(MPI_COMM_WORLD);
    return finish_test();
}
