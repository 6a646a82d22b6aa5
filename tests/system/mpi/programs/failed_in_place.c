/* Rank 3 dies during a long collective in place: "allreduce", "reduce" or "alltoall". The first site must keep its operands. */
#include "check.h"

enum { COUNT = 8 << 20 };

static void add_or_exit(void *left, void *right, int *count, MPI_Datatype *datatype) {
    static int total_count;
    if (rank == 3 && (total_count += *count) > COUNT / 4) _exit(1);
    for (int index = 0; index < *count; index++) ((int *)right)[index] += ((int *)left)[index];
}

int main(int argument_count, char **arguments) {
    static int values[COUNT];
    MPI_Comm site;
    MPI_Op sum;
    start_test(MPI_THREAD_SINGLE);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_split(MPI_COMM_WORLD, rank / 2, 0, &site);
    MPI_Op_create(add_or_exit, 1, &sum);
    for (int index = 0; index < COUNT; index++) values[index] = rank + 1;
    MPI_Barrier(MPI_COMM_WORLD);
    int code;
    if (strcmp(arguments[1], "allreduce") == 0) {
        code = MPI_Allreduce(MPI_IN_PLACE, values, COUNT, MPI_INT, sum, MPI_COMM_WORLD);
    } else if (strcmp(arguments[1], "reduce") == 0) {
        code = MPI_Reduce(rank == 0 ? MPI_IN_PLACE : values, values, COUNT, MPI_INT, sum, 0, MPI_COMM_WORLD);
    } else {
        if (rank == 3) sleep(2), _exit(1);
        code = MPI_Alltoall(MPI_IN_PLACE, 0, MPI_DATATYPE_NULL, values, COUNT / 4, MPI_INT, MPI_COMM_WORLD);
    }
    CHECK(rank != 3 && (rank != 0 || code != MPI_SUCCESS));
    while (rank == 2) pause();
    for (int index = 0; index < COUNT; index++) CHECK(values[index] == rank + 1);
    write_checkpoint();
    MPI_Barrier(site);
    return MPI_Finalize() != MPI_SUCCESS;
}
