/* Every rank calls a blocking constructor while a non-blocking duplication of the same parent is pending. */
#include "check.h"

static void check_and_free(MPI_Comm comm) {
    int sum, member_count;
    MPI_Comm_size(comm, &member_count);
    MPI_Allreduce(&(int){1}, &sum, 1, MPI_INT, MPI_SUM, comm);
    CHECK(sum == member_count);
    MPI_Comm_free(&comm);
}

int main(void) {
    start_test(MPI_THREAD_SINGLE);
    for (int index = 0; index < 100; index++) {
        MPI_Comm pending, blocking;
        MPI_Request request;
        /* The offsets vary how far each rank's duplication has advanced when the blocking call begins. */
        usleep((index + rank) % 4 * 100);
        MPI_Comm_idup(MPI_COMM_WORLD, &pending, &request);
        if (index % 2 == 0) MPI_Comm_dup(MPI_COMM_WORLD, &blocking);
        else MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &blocking);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        check_and_free(pending);
        check_and_free(blocking);
    }
    return finish_test();
}
