/* Collectives whose buffers are long enough to stay in the program's memory, and to be cut into pieces. */
#include "check.h"

/* An odd count, so that pieces end inside values. */
enum { COUNT = 150001 };
static int *input, *output, stride;
/* One `int` in each `stride`. */
static MPI_Datatype element;

static int compute_value(int source, long index) { return (int)((source + 1) * 1000003 + index * 7 % 999983); }

static void fill_values(int *values, long count, int source) {
    for (long index = 0; index < count; index++) values[index * stride] = compute_value(source, index);
}

static void expect_block(int block, int source, long first_index) {
    for (long index = 0; index < COUNT; index++)
        CHECK(output[((long)block * COUNT + index) * stride] == compute_value(source, first_index + index));
}

static void expect_sum(long count, int source_count, long first_index) {
    for (long index = 0; index < count; index++) {
        int sum = 0;
        for (int source = 0; source < source_count; source++) sum += compute_value(source, first_index + index);
        CHECK(output[index] == sum);
    }
}

static void reset_buffers(void) {
    memset(output, 0xff, sizeof(int) * COUNT * size * 2);
    fill_values(input, (long)COUNT * size, rank);
}

static void test_distribution(void) {
    MPI_Comm world = MPI_COMM_WORLD;
    MPI_Request request;
    MPI_Type_create_resized(MPI_INT, 0, stride * sizeof(int), &element);
    MPI_Type_commit(&element);
    reset_buffers();
    MPI_Ibcast(rank == 1 ? input : output, COUNT * size, element, 1, world, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    for (int block = 0; block < size && rank != 1; block++) expect_block(block, 1, (long)block * COUNT);
    for (long index = 0; index < COUNT && stride > 1; index++) CHECK(output[index * stride + 1] == -1);

    reset_buffers();
    MPI_Gather(input, COUNT, element, output, COUNT, element, 0, world);
    for (int block = 0; block < size && rank == 0; block++) expect_block(block, block, 0);
    MPI_Scatter(input, COUNT, element, output, COUNT, element, size - 1, world);
    expect_block(0, size - 1, (long)rank * COUNT);

    for (int is_in_place = 0; is_in_place < 2; is_in_place++) {
        reset_buffers();
        if (is_in_place) fill_values(output + (long)rank * COUNT * stride, COUNT, rank);
        MPI_Allgather(is_in_place ? MPI_IN_PLACE : input, COUNT, element, output, COUNT, element, world);
        for (int block = 0; block < size; block++) expect_block(block, block, 0);
        if (is_in_place) fill_values(output, (long)COUNT * size, rank);
        MPI_Alltoall(is_in_place ? MPI_IN_PLACE : input, COUNT, element, output, COUNT, element, world);
        for (int block = 0; block < size; block++) expect_block(block, block, (long)rank * COUNT);
    }
    MPI_Type_free(&element);
}

static void test_reductions(int is_in_place) {
    const void *operand = is_in_place ? MPI_IN_PLACE : input;
    MPI_Comm world = MPI_COMM_WORLD;
    MPI_Request request;
    int count = COUNT * size;
    reset_buffers();
    fill_values(output, count, is_in_place ? rank : 99);
    MPI_Iallreduce(operand, output, count, MPI_INT, MPI_SUM, world, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    expect_sum(count, size, 0);
    fill_values(output, count, is_in_place ? rank : 99);
    MPI_Reduce(rank == 0 ? operand : input, output, count, MPI_INT, MPI_SUM, 0, world);
    if (rank == 0) expect_sum(count, size, 0);
    fill_values(output, count, is_in_place ? rank : 99);
    MPI_Exscan(operand, output, count, MPI_INT, MPI_SUM, world);
    if (rank > 0) expect_sum(count, rank, 0);
    fill_values(output, count, is_in_place ? rank : 99);
    MPI_Reduce_scatter_block(operand, output, COUNT, MPI_INT, MPI_SUM, world);
    expect_sum(COUNT, size, (long)rank * COUNT);
}

/* With an argument, errors return, so that a call in place keeps its operand until it is complete. */
int main(int argument_count, char **arguments) {
    start_test(MPI_THREAD_SINGLE);
    if (argument_count > 1) MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    input = malloc(sizeof(int) * COUNT * size * 2), output = malloc(sizeof(int) * COUNT * size * 2);
    for (stride = 2; stride > 0; stride--) test_distribution();
    stride = 1;
    test_reductions(0);
    test_reductions(1);
    return finish_test();
}
