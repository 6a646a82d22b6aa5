/* Each rank duplicates two communicators with `MPI_Comm_idup`, and splits one of its own. With an argument, the odd ranks
 * do that in another order, and a rank whose duplications are still pending after 5 s aborts. */
#include "check.h"

int main(int argument_count, char **arguments) {
    start_test(MPI_THREAD_SINGLE);
    int has_other_order = argument_count > 1, is_complete = 0;
    MPI_Comm parents[2] = {MPI_COMM_WORLD}, duplicates[2], own_parent, own_part;
    MPI_Request requests[2];
    MPI_Comm_dup(MPI_COMM_WORLD, &parents[1]);
    MPI_Comm_split(MPI_COMM_WORLD, rank, 0, &own_parent);
    int first_index = has_other_order && rank % 2 == 1;
    MPI_Comm_idup(parents[first_index], &duplicates[first_index], &requests[first_index]);
    for (int count = 0; first_index == 1 && count < 500; count++) {
        MPI_Test(&requests[1], &is_complete, MPI_STATUS_IGNORE);
        usleep(1000);
    }
    if (first_index == 1) MPI_Comm_split(own_parent, 0, 0, &own_part);
    MPI_Comm_idup(parents[!first_index], &duplicates[!first_index], &requests[!first_index]);
    double deadline = MPI_Wtime() + 5;
    do {
        CHECK(!has_other_order || MPI_Wtime() < deadline);
        MPI_Testall(2, requests, &is_complete, MPI_STATUSES_IGNORE);
    } while (!is_complete);
    return finish_test();
}
