/* Collectives on communicators that span sites. */
#include "check.h"

/* Farlink refuses long double between architectures whose formats of it differ. */
#ifdef MIXED_ARCHITECTURES
typedef double WideFloat;
#define WIDE_FLOAT MPI_DOUBLE
#else
typedef long double WideFloat;
#define WIDE_FLOAT MPI_LONG_DOUBLE
#endif

#if MPI_VERSION < 4 && OMPI_MAJOR_VERSION < 5
#include <mpi-ext.h>
#define MPI_Allreduce_init MPIX_Allreduce_init
#endif

enum { MAX_SIZE = 64, LARGE_COUNT = 300001 };

/* An affine map with a gap between its fields. Composition is associative but not commutative. */
typedef struct {
    uint32_t scale, gap, offset;
} Affine;

static MPI_Datatype expected_affine_type;

static Affine create_affine(int member, int index) { return (Affine){2 * member + 3, 77, member + index}; }

static Affine compose_affine(Affine first, Affine second) {
    return (Affine){first.scale * second.scale, second.gap, first.offset * second.scale + second.offset};
}

static void compose_all(void *left, void *right, int *count, MPI_Datatype *datatype) {
    CHECK(*datatype == expected_affine_type);
    for (int index = 0; index < *count; index++)
        ((Affine *)right)[index] = compose_affine(((Affine *)left)[index], ((Affine *)right)[index]);
}

/* Checks `values` against the composition of the first `member_count` members' elements from `first_index`. */
static void check_composition(Affine *values, int count, int first_index, int member_count) {
    for (int index = 0; index < count; index++) {
        Affine expected = {1, 77, 0};
        for (int member = 0; member < member_count; member++)
            expected = compose_affine(expected, create_affine(member, first_index + index));
        CHECK(memcmp(&values[index], &expected, sizeof expected) == 0);
    }
}

static void test_user_operation(MPI_Comm comm, int count) {
    int index, member_count;
    MPI_Comm_rank(comm, &index);
    MPI_Comm_size(comm, &member_count);
    MPI_Datatype datatype;
    MPI_Op op;
    MPI_Type_vector(2, 1, 2, MPI_UINT32_T, &datatype);
    MPI_Type_commit(&datatype);
    expected_affine_type = datatype;
    MPI_Op_create(compose_all, 0, &op);
    Affine *input = malloc(count * sizeof *input), *output = malloc(count * sizeof *output);
    for (int element = 0; element < count; element++) input[element] = output[element] = create_affine(index, element);

    MPI_Allreduce(MPI_IN_PLACE, output, count, datatype, op, comm);
    check_composition(output, count, 0, member_count);
    MPI_Scan(input, output, count, datatype, op, comm);
    check_composition(output, count, 0, index + 1);
    MPI_Reduce(input, index == 1 ? output : NULL, count, datatype, op, 1, comm);
    if (index == 1) check_composition(output, count, 0, member_count);
    MPI_Exscan(input, output, count, datatype, op, comm);
    if (index > 0) check_composition(output, count, 0, index);
    MPI_Reduce_scatter_block(input, output, count / member_count, datatype, op, comm);
    check_composition(output, count / member_count, count / member_count * index, member_count);

    /* The operation and the type stay valid until the call completes. */
    MPI_Request request;
    MPI_Iallreduce(input, output, count, datatype, op, comm, &request);
    MPI_Op_free(&op);
    MPI_Type_free(&datatype);
    CHECK(op == MPI_OP_NULL);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    check_composition(output, count, 0, member_count);
    free(input);
    free(output);
}

/* Compares each predefined operation with the native library's local reduction. */
#define COMPARE_WITH_NATIVE(type, datatype, assignments, is_equal, ...) \
    do { \
        MPI_Op ops[] = {__VA_ARGS__}; \
        for (unsigned op = 0; op < sizeof ops / sizeof *ops; op++) { \
            type values[MAX_SIZE][6], results[6]; \
            for (int member = 0; member < size; member++) \
                for (int index = 0; index < 6; index++) { \
                    int number = (member * index + index) % 4 - 1; \
                    type *value = &values[member][index]; \
                    assignments; \
                } \
            MPI_Allreduce(values[rank], results, 6, datatype, ops[op], MPI_COMM_WORLD); \
            for (int member = 1; member < size; member++) MPI_Reduce_local(values[member], values[0], 6, datatype, ops[op]); \
            for (type *actual = results, *expected = values[0]; actual < results + 6; actual++, expected++) CHECK(is_equal); \
        } \
    } while (0)
#define COMPARE_NUMBERS(type, datatype, expression, ...) \
    COMPARE_WITH_NATIVE(type, datatype, *value = (expression), *actual == *expected, __VA_ARGS__)
#define ARITHMETIC_OPS MPI_MAX, MPI_MIN, MPI_SUM, MPI_PROD
#define BIT_OPS MPI_LAND, MPI_LOR, MPI_LXOR, MPI_BAND, MPI_BOR, MPI_BXOR
#define COMPARE_LOCATIONS(value_type, index_type, datatype) \
    do { \
        typedef struct { value_type number; index_type member; } Pair; \
        COMPARE_WITH_NATIVE(Pair, datatype, (value->number = number, value->member = (member + 2) % size), \
                            actual->number == expected->number && actual->member == expected->member, MPI_MINLOC, MPI_MAXLOC); \
    } while (0)

static void test_predefined_operations(void) {
    COMPARE_NUMBERS(signed char, MPI_SIGNED_CHAR, number, ARITHMETIC_OPS, BIT_OPS);
    COMPARE_NUMBERS(unsigned short, MPI_UNSIGNED_SHORT, number + 1, ARITHMETIC_OPS, BIT_OPS);
    COMPARE_NUMBERS(int, MPI_INT, number, ARITHMETIC_OPS, BIT_OPS);
    COMPARE_NUMBERS(int64_t, MPI_INT64_T, number, ARITHMETIC_OPS, BIT_OPS);
    COMPARE_NUMBERS(_Bool, MPI_C_BOOL, number, MPI_LAND, MPI_LOR, MPI_LXOR);
    COMPARE_NUMBERS(float, MPI_FLOAT, number / 2.0, ARITHMETIC_OPS);
    COMPARE_NUMBERS(double, MPI_DOUBLE, number / 2.0, ARITHMETIC_OPS);
    COMPARE_NUMBERS(WideFloat, WIDE_FLOAT, number / 2.0, ARITHMETIC_OPS);
    COMPARE_NUMBERS(double _Complex, MPI_C_DOUBLE_COMPLEX, number + 1.0i * member, MPI_SUM, MPI_PROD);
    COMPARE_LOCATIONS(short, int, MPI_SHORT_INT);
    COMPARE_LOCATIONS(int, int, MPI_2INT);
    COMPARE_LOCATIONS(long, int, MPI_LONG_INT);
    COMPARE_LOCATIONS(float, int, MPI_FLOAT_INT);
    COMPARE_LOCATIONS(double, int, MPI_DOUBLE_INT);
    COMPARE_LOCATIONS(double, double, MPI_2DOUBLE_PRECISION);

    /* MPICH 4.0 compares unsigned integers as signed ones, so it is no reference here. */
    unsigned long value = rank == 1 ? ~0ul : 1;
    MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_UINT64_T, MPI_MAX, MPI_COMM_WORLD);
    CHECK(value == ~0ul);
}

static void test_distribution(MPI_Comm comm) {
    int index, counts[MAX_SIZE], offsets[MAX_SIZE], values[MAX_SIZE * MAX_SIZE], own[MAX_SIZE], root = size - 1;
    MPI_Comm_rank(comm, &index);
    for (int member = 0; member < size; member++) counts[member] = member, offsets[member] = (root - member) * size;
    for (int element = 0; element < index; element++) own[element] = 100 * index + element;

    /* Blocks in reverse order, of which one is empty. Arguments that only the root uses are invalid elsewhere. */
    for (int is_all_gather = 0; is_all_gather < 2; is_all_gather++) {
        memset(values, 0xff, sizeof values);
        if (is_all_gather || index == root) memcpy(values + offsets[index], own, index * sizeof *own);
        if (is_all_gather) MPI_Allgatherv(MPI_IN_PLACE, 0, MPI_DATATYPE_NULL, values, counts, offsets, MPI_INT, comm);
        else if (index == root) MPI_Gatherv(MPI_IN_PLACE, 0, MPI_DATATYPE_NULL, values, counts, offsets, MPI_INT, root, comm);
        else MPI_Gatherv(own, index, MPI_INT, NULL, NULL, NULL, MPI_DATATYPE_NULL, root, comm);
        for (int member = 0; member < size && (is_all_gather || index == root); member++)
            for (int element = 0; element < size; element++)
                CHECK(values[offsets[member] + element] == (element < member ? 100 * member + element : -1));
    }
    memset(own, 0, sizeof own);
    MPI_Scatterv(values, counts, offsets, MPI_INT, own, index, MPI_INT, root, comm);
    for (int element = 0; element < index; element++) CHECK(own[element] == 100 * index + element);

    MPI_Datatype datatypes[MAX_SIZE];
    for (int member = 0; member < size; member++)
        own[member] = 100 * index + member, counts[member] = 1, offsets[member] = member * sizeof(int), datatypes[member] = MPI_INT;
    MPI_Alltoall(MPI_IN_PLACE, 0, MPI_DATATYPE_NULL, own, 1, MPI_INT, comm);
    for (int member = 0; member < size; member++) CHECK(own[member] == 100 * member + index);
    MPI_Alltoallw(own, counts, offsets, datatypes, values, counts, offsets, datatypes, comm);
    for (int member = 0; member < size; member++) CHECK(values[member] == 100 * index + member);

    /* The root has one large element, and the others have many small ones. */
    MPI_Datatype whole;
    MPI_Type_contiguous(LARGE_COUNT, MPI_DOUBLE, &whole);
    MPI_Type_commit(&whole);
    double *field = calloc(LARGE_COUNT, sizeof *field);
    for (int element = 0; element < LARGE_COUNT && index == root; element++) field[element] = element + 0.5;
    MPI_Bcast(field, index == root ? 1 : LARGE_COUNT, index == root ? whole : MPI_DOUBLE, root, comm);
    for (int element = 0; element < LARGE_COUNT; element++) CHECK(field[element] == element + 0.5);
    MPI_Type_free(&whole);
    free(field);
}

/* Rank 0 against all others, so that one group spans the sites. */
static void test_intercommunicator(void) {
    MPI_Comm local, inter;
    MPI_Comm_split(MPI_COMM_WORLD, rank > 0, 0, &local);
    MPI_Intercomm_create(local, 0, MPI_COMM_WORLD, rank == 0, 5, &inter);
    int value = rank + 1, result = 0, values[MAX_SIZE], other_sum = size * (size + 1) / 2 - 1;
    MPI_Barrier(inter);
    MPI_Allreduce(&value, &result, 1, MPI_INT, MPI_SUM, inter);
    CHECK(result == (rank == 0 ? other_sum : 1));
    MPI_Allgather(&value, 1, MPI_INT, values, 1, MPI_INT, inter);
    CHECK(rank == 0 ? values[0] == 2 && values[size - 2] == size : values[0] == 1);
    result = 0;
    MPI_Reduce(&value, &result, 1, MPI_INT, MPI_SUM, rank == 0 ? MPI_ROOT : 0, inter);
    CHECK(result == (rank == 0 ? other_sum : 0));
    MPI_Bcast(&value, 1, MPI_INT, rank == 0 ? size - 2 : rank == size - 1 ? MPI_ROOT : MPI_PROC_NULL, inter);
    CHECK(value == (rank == 0 ? size : rank + 1));
    MPI_Comm_free(&inter);
    MPI_Comm_free(&local);
}

/* Each site's first rank forwards and reduces for the others, while it is blocked in a site-local collective. */
static void test_progress_inside_native_collective(void) {
    MPI_Comm site;
    MPI_Comm_split(MPI_COMM_WORLD, rank < size / 2, 0, &site);
    MPI_Request requests[3];
    int sum = rank, value = rank;
    WideFloat maximum = rank;
    MPI_Iallreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD, &requests[0]);
    MPI_Iallreduce(MPI_IN_PLACE, &maximum, 1, WIDE_FLOAT, MPI_MAX, MPI_COMM_WORLD, &requests[1]);
    MPI_Ibcast(&value, 1, MPI_INT, 1, MPI_COMM_WORLD, &requests[2]);
    int is_first = rank % (size / 2) == 0;
    if (is_first) MPI_Barrier(site);
    MPI_Status statuses[3];
    MPI_Waitall(3, requests, statuses);
    if (!is_first) MPI_Barrier(site);
    CHECK(sum == size * (size - 1) / 2 && maximum == size - 1 && value == 1);
    MPI_Comm_free(&site);
}

static void test_persistent_requests_in_any_order(void) {
    MPI_Request requests[2];
    MPI_Status statuses[2];
    int input, sum, maximum;
    MPI_Allreduce_init(&input, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD, MPI_INFO_NULL, &requests[0]);
    MPI_Allreduce_init(&input, &maximum, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD, MPI_INFO_NULL, &requests[1]);
    for (int round = 1; round <= 3; round++) {
        input = round * rank;
        MPI_Start(&requests[rank % 2]);
        MPI_Start(&requests[1 - rank % 2]);
        MPI_Waitall(2, requests, statuses);
        CHECK(sum == round * size * (size - 1) / 2 && maximum == round * (size - 1));
    }
    MPI_Request_free(&requests[0]);
    MPI_Request_free(&requests[1]);
}

/* The errors go to the handler of `comm`. That of the world stays fatal. */
static void test_errors(void) {
    double values[2] = {0};
    MPI_Comm comm;
    MPI_Comm_dup(MPI_COMM_WORLD, &comm);
    MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
    CHECK(get_error_class(MPI_Bcast(values, 1, MPI_DOUBLE, size, comm)) == MPI_ERR_ROOT);
    CHECK(get_error_class(MPI_Bcast(values, -1, MPI_DOUBLE, 0, comm)) == MPI_ERR_COUNT);
    CHECK(get_error_class(MPI_Allreduce(values, values + 1, 1, MPI_DOUBLE, MPI_BAND, comm)) == MPI_ERR_OP);
    CHECK(get_error_class(MPI_Allreduce(values, values + 1, 1, MPI_DOUBLE, MPI_OP_NULL, comm)) == MPI_ERR_OP);
    int code = MPI_Bcast(values, rank == size - 1 ? 1 : 2, MPI_DOUBLE, 0, comm);
    CHECK(get_error_class(code) == (rank == size - 1 ? MPI_ERR_TRUNCATE : MPI_SUCCESS));
    CHECK(MPI_Barrier(comm) == MPI_SUCCESS);
    MPI_Comm_free(&comm);
}

int main(void) {
    start_test(MPI_THREAD_SINGLE);
    CHECK(size <= MAX_SIZE);
    MPI_Comm comms[2] = {MPI_COMM_WORLD};
    /* The members of the second alternate between the sites. */
    MPI_Comm_split(MPI_COMM_WORLD, 0, rank % (size / 2), &comms[1]);
    for (int index = 0; index < 2; index++) {
        test_distribution(comms[index]);
        test_user_operation(comms[index], size + 1);
        test_user_operation(comms[index], LARGE_COUNT);
    }
    MPI_Comm_free(&comms[1]);
    test_predefined_operations();
    test_intercommunicator();
    test_progress_inside_native_collective();
    test_persistent_requests_in_any_order();
    test_errors();
    return finish_test();
}
