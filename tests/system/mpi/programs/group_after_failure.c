/* The first rank of each site learns of a cut in a receive, and never enters the second rank's MPI_Comm_create_group. */
#include "check.h"

int main(void) {
    start_test(MPI_THREAD_SINGLE);
    MPI_Comm site_comm, created;
    MPI_Group world_group, site_group;
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_split(MPI_COMM_WORLD, rank / 2, 0, &site_comm);
    MPI_Comm_group(MPI_COMM_WORLD, &world_group);
    MPI_Comm_group(site_comm, &site_group);
    int code = rank % 2 == 0 ? MPI_Recv(NULL, 0, MPI_INT, rank ^ 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE)
                             : MPI_Comm_create_group(MPI_COMM_WORLD, world_group, 0, &created);
    CHECK(code != MPI_SUCCESS && MPI_Comm_create_group(MPI_COMM_WORLD, site_group, 0, &created) == MPI_SUCCESS);
    write_checkpoint();
    MPI_Barrier(created);
    return MPI_Finalize() != MPI_SUCCESS;
}
