/* The first site starts a non-blocking or persistent call before a blocking one, and the second site after it. The standard
 * forbids that, but the native libraries accept it. */
#include "check.h"

static void check_allgather(MPI_Comm comm, long first_value) {
    long values[4] = {0};
    MPI_Allgather(&(long){first_value + rank}, 1, MPI_LONG, values, 1, MPI_LONG, comm);
    for (int index = 0; index < 4; index++) CHECK(values[index] == first_value + index);
}

static void run_duplication(void) {
    MPI_Comm duplicate;
    MPI_Request request;
    if (rank < 2) MPI_Comm_idup(MPI_COMM_WORLD, &duplicate, &request);
    check_allgather(MPI_COMM_WORLD, 100);
    if (rank >= 2) MPI_Comm_idup(MPI_COMM_WORLD, &duplicate, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    check_allgather(duplicate, 200);
}

/* Each site's library sees one order. */
static void run_two_duplications(void) {
    MPI_Comm duplicates[2];
    MPI_Request request;
    if (rank < 2) MPI_Comm_idup(MPI_COMM_WORLD, &duplicates[0], &request);
    MPI_Comm_dup(MPI_COMM_WORLD, &duplicates[1]);
    if (rank >= 2) MPI_Comm_idup(MPI_COMM_WORLD, &duplicates[0], &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    for (int index = 0; index < 2; index++) check_allgather(duplicates[index], 100 * index);
}

static void run_persistent(void) {
#if MPI_VERSION >= 4
    long value = rank == 0 ? 100 : 0, sum = rank;
    MPI_Request request;
    if (rank < 2) MPI_Allreduce_init(MPI_IN_PLACE, &sum, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD, MPI_INFO_NULL, &request);
    MPI_Bcast(&value, 1, MPI_LONG, 0, MPI_COMM_WORLD);
    CHECK(value == 100);
    if (rank >= 2) MPI_Allreduce_init(MPI_IN_PLACE, &sum, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD, MPI_INFO_NULL, &request);
    MPI_Start(&request), MPI_Wait(&request, MPI_STATUS_IGNORE), MPI_Request_free(&request);
    CHECK(sum == 6);
#else
    CHECK(!"the library has persistent collectives");
#endif
}

int main(int argument_count, char **arguments) {
    start_test(MPI_THREAD_SINGLE);
    if (strcmp(arguments[1], "duplication") == 0) run_duplication();
    else if (strcmp(arguments[1], "two_duplications") == 0) run_two_duplications();
    else CHECK(strcmp(arguments[1], "persistent") == 0), run_persistent();
    return finish_test();
}
