/* Every rank of an allreduce gets the same bits, although the sites compute differently. */
#include <math.h>

#include "check.h"

enum { COUNT = 100000 };

/* Stands for a function that the sites' compilers or processors round differently. */
static void add_with_site_error(void *left, void *right, int *count, MPI_Datatype *datatype) {
    const double error = rank < size / 2 ? 0 : 0x1p-20;
    for (int index = 0; index < *count; index++) ((double *)right)[index] += ((double *)left)[index] + error;
}

static void check_equal_everywhere(const double *values, int count) {
    static double expected[COUNT];
    memcpy(expected, values, count * sizeof *values);
    MPI_Bcast(expected, count, MPI_DOUBLE, 0, MPI_COMM_WORLD);
    CHECK(memcmp(expected, values, count * sizeof *values) == 0 && fabs(values[0] - size) < 0.1);
}

static void check_user_operation(int count) {
    static double input[COUNT], output[COUNT];
    for (int index = 0; index < count; index++) input[index] = 1;
    MPI_Op op;
    MPI_Op_create(add_with_site_error, 1, &op);
    MPI_Allreduce(input, output, count, MPI_DOUBLE, op, MPI_COMM_WORLD);
    check_equal_everywhere(output, count);

    /* One rank of each site stays in a native call until the other has the result. */
    MPI_Comm site_comm;
    MPI_Comm_split(MPI_COMM_WORLD, rank < size / 2, 0, &site_comm);
    MPI_Request request;
    MPI_Iallreduce(input, output, count, MPI_DOUBLE, op, MPI_COMM_WORLD, &request);
    if (rank % 2 == 1) MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Barrier(site_comm);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    check_equal_everywhere(output, count);
    MPI_Comm_free(&site_comm);
    MPI_Op_free(&op);
}

static uint64_t reduce_to_bits(double value, MPI_Datatype datatype, MPI_Op op) {
    uint64_t bits;
    MPI_Allreduce(&value, &bits, 1, datatype, op, MPI_COMM_WORLD);
    return bits;
}

int main(void) {
    start_test(MPI_THREAD_SINGLE);
    check_user_operation(1);
    check_user_operation(COUNT);

    const uint64_t nan_bits = 0x7ff8000000000000;
    CHECK(reduce_to_bits(rank < size / 2 ? INFINITY : -INFINITY, MPI_DOUBLE, MPI_SUM) == nan_bits);
    CHECK(reduce_to_bits(rank < size / 2 ? INFINITY : 0, MPI_DOUBLE, MPI_PROD) == nan_bits);
#ifndef MPI_ABI_VERSION
    MPI_Datatype real_type;
    MPI_Type_create_f90_real(15, MPI_UNDEFINED, &real_type);
    for (int nan_rank = 0; nan_rank < size; nan_rank++) {
        CHECK(reduce_to_bits(rank == nan_rank ? NAN : rank, real_type, MPI_MAX) == nan_bits);
    }
#endif
    return finish_test();
}
