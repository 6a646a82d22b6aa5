/* Topologies and neighborhood collectives on communicators that span sites. */
#include "check.h"

static int get_topology_kind(MPI_Comm comm) {
    int kind;
    MPI_Topo_test(comm, &kind);
    return kind;
}

/* One row for each site. The first dimension is periodic, so both of its neighbors are the same process. */
static void test_grid(void) {
    int width = size / 2, sizes[2] = {2, width}, periods[2] = {1, 0}, coordinates[2], source, destination;
    MPI_Comm original, grid;
    MPI_Cart_create(MPI_COMM_WORLD, 2, sizes, periods, 0, &original);
    MPI_Comm_dup(original, &grid);
    MPI_Comm_free(&original);
    CHECK(get_topology_kind(grid) == MPI_CART && get_topology_kind(MPI_COMM_WORLD) == MPI_UNDEFINED);
    MPI_Cart_get(grid, 2, sizes, periods, coordinates);
    CHECK(sizes[1] == width && periods[0] && !periods[1] && coordinates[0] == rank / width && coordinates[1] == rank % width);
    MPI_Cart_rank(grid, (int[]){-1, 1}, &source);
    CHECK(source == width + 1);
    MPI_Cart_shift(grid, 1, 1, &source, &destination);
    CHECK(source == (coordinates[1] > 0 ? rank - 1 : MPI_PROC_NULL));
    CHECK(destination == (coordinates[1] < width - 1 ? rank + 1 : MPI_PROC_NULL));

    int sent[4] = {10 * rank, 10 * rank + 1, 10 * rank + 2, 10 * rank + 3}, received[4] = {-1, -1, -1, -1};
    MPI_Neighbor_alltoall(sent, 1, MPI_INT, received, 1, MPI_INT, grid);
    int opposite = (rank + width) % size;
    CHECK(received[0] == 10 * opposite + 1 && received[1] == 10 * opposite);
    CHECK(received[2] == (source == MPI_PROC_NULL ? -1 : 10 * source + 3));
    CHECK(received[3] == (destination == MPI_PROC_NULL ? -1 : 10 * destination + 2));

    /* A column spans the sites, and a row is native. */
    for (int dimension = 0; dimension < 2; dimension++) {
        MPI_Comm line;
        int line_size, line_period, line_coordinate, sum;
        MPI_Cart_sub(grid, (int[]){dimension == 0, dimension == 1}, &line);
        MPI_Cart_get(line, 1, &line_size, &line_period, &line_coordinate);
        CHECK(line_size == sizes[dimension] && line_period == periods[dimension] && line_coordinate == coordinates[dimension]);
        MPI_Allreduce(&coordinates[1 - dimension], &sum, 1, MPI_INT, MPI_SUM, line);
        CHECK(sum == line_size * coordinates[1 - dimension]);
        MPI_Comm_free(&line);
    }
    MPI_Comm_free(&grid);
}

/* Two nodes are at one site, and three span the sites if each site has two ranks. */
static void test_graph(int node_count) {
    int ends[] = {1, node_count, 4}, edges[] = {1, 0, 2, 1}, neighbors[2], received[2], count;
    MPI_Comm graph;
    MPI_Graph_create(MPI_COMM_WORLD, node_count, ends, edges, 0, &graph);
    CHECK((graph == MPI_COMM_NULL) == (rank >= node_count));
    if (graph == MPI_COMM_NULL) return;
    CHECK(get_topology_kind(graph) == MPI_GRAPH);
    MPI_Graph_neighbors_count(graph, rank, &count);
    MPI_Graph_neighbors(graph, rank, count, neighbors);
    CHECK(count == (rank == 1 ? node_count - 1 : 1) && neighbors[0] == (rank != 1));
    MPI_Neighbor_allgather(&rank, 1, MPI_INT, received, 1, MPI_INT, graph);
    CHECK(memcmp(received, neighbors, count * sizeof(int)) == 0);
    MPI_Comm_free(&graph);
}

/* A directed ring. The last rank describes all of it, and then each rank describes its own edges. */
static void test_distributed_graph(void) {
    int sources[size], degrees[size], destinations[size], weights[size];
    for (int node = 0; node < size; node++)
        sources[node] = node, degrees[node] = 1, destinations[node] = (node + 1) % size, weights[node] = 10 + node;
    int previous = (rank + size - 1) % size, next = (rank + 1) % size;
    MPI_Comm rings[2];
    MPI_Dist_graph_create(MPI_COMM_WORLD, rank == size - 1 ? size : 0, sources, degrees, destinations, weights,
                          MPI_INFO_NULL, 0, &rings[0]);
    MPI_Dist_graph_create_adjacent(MPI_COMM_WORLD, 1, &previous, MPI_UNWEIGHTED, 1, &next, MPI_UNWEIGHTED,
                                   MPI_INFO_NULL, 0, &rings[1]);
    for (int index = 0; index < 2; index++) {
        int source_count, destination_count, is_weighted, received[2] = {-1, -1}, count = 1;
        CHECK(get_topology_kind(rings[index]) == MPI_DIST_GRAPH);
        MPI_Dist_graph_neighbors_count(rings[index], &source_count, &destination_count, &is_weighted);
        CHECK(source_count == 1 && destination_count == 1 && is_weighted == (index == 0));
        MPI_Dist_graph_neighbors(rings[index], 1, sources, weights, 1, destinations, weights + 1);
        CHECK(sources[0] == previous && destinations[0] == next);
        CHECK(!is_weighted || (weights[0] == 10 + previous && weights[1] == 10 + rank));
        MPI_Aint offsets[2] = {0, sizeof(int)};
        MPI_Datatype datatype = MPI_INT;
        MPI_Request request;
        MPI_Ineighbor_alltoallw(&rank, &count, offsets, &datatype, received, &count, offsets + 1, &datatype, rings[index], &request);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        CHECK(received[0] == -1 && received[1] == previous);
        MPI_Comm_free(&rings[index]);
    }
}

int main(void) {
    start_test(MPI_THREAD_SINGLE);
    test_grid();
    test_graph(2);
    test_graph(3);
    test_distributed_graph();
    int count;
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    CHECK(get_error_class(MPI_Cartdim_get(MPI_COMM_WORLD, &count)) == MPI_ERR_TOPOLOGY);
    return finish_test();
}
