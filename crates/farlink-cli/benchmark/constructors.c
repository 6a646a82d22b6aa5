/* Times the constructors of communicators between two sites of equal size. It knows nothing of Farlink. See
 * docs/collectives.md.
 *
 * Usage: constructors ONE_WAY_MILLISECONDS */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { CALL_COUNT = 20 };

/* Prints the mean time of `call` at the slowest rank. `call` stores a communicator in `result`. */
#define TIME_CALL(name, call)                                                                    \
    do {                                                                                         \
        MPI_Comm results[CALL_COUNT];                                                            \
        MPI_Barrier(world);                                                                      \
        double start_time = MPI_Wtime();                                                         \
        for (MPI_Comm *result = results; result < results + CALL_COUNT; result++) call;          \
        double duration = (MPI_Wtime() - start_time) / CALL_COUNT;                               \
        MPI_Allreduce(MPI_IN_PLACE, &duration, 1, MPI_DOUBLE, MPI_MAX, world);                   \
        if (rank == 0) printf("%-20s %5.2f one-way delays\n", name, duration / one_way_seconds); \
        for (int index = 0; index < CALL_COUNT; index++) MPI_Comm_free(&results[index]);         \
    } while (0)

int main(int argument_count, char **arguments) {
    int rank, size;
    MPI_Init(NULL, NULL);
    MPI_Comm world = MPI_COMM_WORLD, site, intercomm;
    MPI_Comm_rank(world, &rank);
    MPI_Comm_size(world, &size);
    if (argument_count != 2 || size % 2 != 0) {
        if (rank == 0) fprintf(stderr, "usage: constructors ONE_WAY_MILLISECONDS, on an even number of ranks\n");
        MPI_Abort(world, 2);
    }
    double one_way_seconds = atof(arguments[1]) / 1e3;
    int site_index = rank >= size / 2, remote_leader = site_index ? 0 : size / 2;
    MPI_Group group;
    MPI_Comm_group(world, &group);
    MPI_Comm_split(world, site_index, 0, &site);
    MPI_Intercomm_create(site, 0, world, remote_leader, 0, &intercomm);
    TIME_CALL("dup", MPI_Comm_dup(world, result));
    TIME_CALL("split", MPI_Comm_split(world, rank % 2, -rank, result));
    TIME_CALL("split by site", MPI_Comm_split(world, site_index, 0, result));
    TIME_CALL("split_type", MPI_Comm_split_type(world, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, result));
    TIME_CALL("create", MPI_Comm_create(world, group, result));
    TIME_CALL("create_group", MPI_Comm_create_group(world, group, 0, result));
    TIME_CALL("cart_create", MPI_Cart_create(world, 1, &size, &(int){0}, 0, result));
    TIME_CALL("intercomm_create", MPI_Intercomm_create(site, 0, world, remote_leader, 0, result));
    TIME_CALL("intercomm_merge", MPI_Intercomm_merge(intercomm, site_index, result));
    TIME_CALL("split of intercomm", MPI_Comm_split(intercomm, rank % 2, 0, result));
    MPI_Finalize();
}
