/* A subgrid without dimensions must be the same on the world as on a communicator of the native library. */
#include "check.h"

/* Returns the size of this rank's subgrid, or 0 if it has none. */
static int get_subgrid_size(MPI_Comm parent) {
    MPI_Comm grid, subgrid;
    int parent_size, subgrid_size = 0;
    MPI_Comm_size(parent, &parent_size);
    MPI_Cart_create(parent, 1, &parent_size, (int[]){0}, 0, &grid);
    MPI_Cart_sub(grid, (int[]){0}, &subgrid);
    if (subgrid != MPI_COMM_NULL) MPI_Comm_size(subgrid, &subgrid_size);
    return subgrid_size;
}

int main(void) {
    start_test(MPI_THREAD_SINGLE);
    MPI_Comm site;
    MPI_Comm_split(MPI_COMM_WORLD, rank < size / 2, 0, &site);
    int expected_size = get_subgrid_size(site);
    MPI_Bcast(&expected_size, 1, MPI_INT, 1, site);
    CHECK(get_subgrid_size(MPI_COMM_WORLD) == (rank == 0 ? 1 : expected_size));
    return finish_test();
}
