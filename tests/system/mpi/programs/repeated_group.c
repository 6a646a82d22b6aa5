/* The queries of a communicator's group share one object, which lives until its last reference is freed. */
#include "check.h"

static void check_group(MPI_Group group, int expected_size, int expected_rank) {
    int value;
    MPI_Group_size(group, &value), CHECK(value == expected_size);
    MPI_Group_rank(group, &value), CHECK(value == expected_rank);
}

static void check_query(int (*get_group)(MPI_Comm, MPI_Group *), MPI_Comm parent, int expected_size, int expected_rank) {
    MPI_Comm comm;
    MPI_Group groups[3], world_group;
    MPI_Comm_dup(parent, &comm);
    /* Another group may reuse a freed handle. */
    get_group(comm, &groups[0]);
    MPI_Group_free(&groups[0]);
    MPI_Comm_group(MPI_COMM_WORLD, &world_group);
    for (int index = 0; index < 3; index++) get_group(comm, &groups[index]), CHECK(groups[index] == groups[0]);
    MPI_Comm_free(&comm);
    for (int index = 0; index < 3; index++) {
        check_group(groups[index], expected_size, expected_rank);
        MPI_Group_free(&groups[index]), CHECK(groups[index] == MPI_GROUP_NULL);
    }
    check_group(world_group, size, rank);
    MPI_Group_free(&world_group);
}

int main(void) {
    MPI_Comm site, intercommunicator;
    start_test(MPI_THREAD_SINGLE);
    int site_size = size / 2;
    MPI_Comm_split(MPI_COMM_WORLD, rank / site_size, 0, &site);
    MPI_Intercomm_create(site, 0, MPI_COMM_WORLD, rank < site_size ? site_size : 0, 0, &intercommunicator);
    check_query(MPI_Comm_group, MPI_COMM_WORLD, size, rank);
    check_query(MPI_Comm_group, intercommunicator, site_size, rank % site_size);
    check_query(MPI_Comm_remote_group, intercommunicator, site_size, MPI_UNDEFINED);
    return finish_test();
}
