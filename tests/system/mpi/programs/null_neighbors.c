/* A chain whose ends name MPI_PROC_NULL as a neighbor. */
#include "check.h"

int main(void) {
    start_test(MPI_THREAD_SINGLE);
    int neighbors[2] = {rank > 0 ? rank - 1 : MPI_PROC_NULL, rank + 1 < size ? rank + 1 : MPI_PROC_NULL};
    int weights[2] = {1, 1}, incoming[2] = {-7, -7};
    MPI_Comm chain;
    MPI_Dist_graph_create_adjacent(MPI_COMM_WORLD, 2, neighbors, weights, 2, neighbors, weights, MPI_INFO_NULL, 0, &chain);
    MPI_Neighbor_allgather(&rank, 1, MPI_INT, incoming, 1, MPI_INT, chain);
    for (int index = 0; index < 2; index++) CHECK(incoming[index] == (neighbors[index] == MPI_PROC_NULL ? -7 : neighbors[index]));
    return finish_test();
}
