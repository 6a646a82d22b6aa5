/* Sends every kind of derived datatype across sites. The native MPI_Pack on MPI_COMM_SELF gives the expected values. */
#include <float.h>
#include <stddef.h>

#include "check.h"

enum { LENGTH = 1 << 18, ORIGIN = 64 };
static int peer;

static void fill_values(int *values, int owner) {
    for (int index = 0; index < LENGTH; index++) values[index] = 0x01020304 * (owner + 1) + index;
}

/* `datatype` selects the same ints as `reference`. It is freed while the operations are in progress. */
static void compare_datatypes(MPI_Datatype datatype, MPI_Datatype reference, int count) {
    static int values[LENGTH], packed[LENGTH], expected[LENGTH], received[LENGTH], scattered[LENGTH];
    int position = 0, byte_count;
    MPI_Request requests[4];
    MPI_Status statuses[4];
    MPI_Type_commit(&datatype), MPI_Type_commit(&reference);
    fill_values(values, peer);
    MPI_Pack(values + ORIGIN, count, reference, packed, sizeof packed, &position, MPI_COMM_SELF);
    byte_count = position, position = 0;
    memset(expected, 0x55, sizeof expected);
    memset(scattered, 0x55, sizeof scattered);
    fill_values(values, peer);
    if (byte_count > 0) MPI_Unpack(values, byte_count, &position, expected + ORIGIN, count, reference, MPI_COMM_SELF);
    fill_values(values, rank);
    MPI_Irecv(received, LENGTH, MPI_INT, peer, 0, MPI_COMM_WORLD, &requests[0]);
    MPI_Irecv(scattered + ORIGIN, count, datatype, peer, 1, MPI_COMM_WORLD, &requests[1]);
    MPI_Isend(values + ORIGIN, count, datatype, peer, 0, MPI_COMM_WORLD, &requests[2]);
    MPI_Isend(values, byte_count / 4, MPI_INT, peer, 1, MPI_COMM_WORLD, &requests[3]);
    MPI_Type_free(&datatype);
    MPI_Waitall(4, requests, statuses);
    CHECK(get_count(&statuses[0], MPI_INT) == byte_count / 4);
    CHECK(memcmp(received, packed, byte_count) == 0);
    CHECK(memcmp(scattered, expected, sizeof expected) == 0);
}

static void check_datatype(MPI_Datatype datatype, int count) { compare_datatypes(datatype, datatype, count); }

/* Lists the elements of a distributed array by the standard's definition, because Debian's MPICH 4.0.2 for s390x packs a
 * Fortran-order block distribution wrongly. Every distribution is cyclic, with some block length. */
static MPI_Datatype create_distribution(const int *sizes, const int *block_lengths, const int *grid, int owner, int order) {
    int total = sizes[0] * sizes[1] * sizes[2], indexes[total], count = 0;
    int coordinates[] = {owner / grid[2] / grid[1], owner / grid[2] % grid[1], owner % grid[2]};
    MPI_Datatype elements, resized;
    for (int index = 0; index < total; index++) {
        int rest = index, is_owned = 1;
        for (int step = 0; step < 3; step++) {
            int dimension = order == MPI_ORDER_C ? 2 - step : step;
            is_owned &= rest % sizes[dimension] / block_lengths[dimension] % grid[dimension] == coordinates[dimension];
            rest /= sizes[dimension];
        }
        if (is_owned) indexes[count++] = index;
    }
    MPI_Type_create_indexed_block(count, 1, indexes, MPI_INT, &elements);
    MPI_Type_create_resized(elements, 0, total * sizeof(int), &resized);
    return resized;
}

static void test_constructors(void) {
    int lengths[] = {3, 0, 2}, displacements[] = {7, 20, -4};
    MPI_Aint offsets[] = {40, 0, -16};
    MPI_Datatype type, inner, column;
    MPI_Type_contiguous(5, MPI_INT, &type), check_datatype(type, 30000);
    MPI_Type_contiguous(0, MPI_INT, &type), check_datatype(type, 3);
    MPI_Type_vector(40000, 3, 5, MPI_INT, &type), check_datatype(type, 1);
    MPI_Type_vector(4, 2, -3, MPI_INT, &type), check_datatype(type, 9);
    MPI_Type_create_hvector(4, 2, 28, MPI_INT, &type), check_datatype(type, 9);
    MPI_Type_indexed(3, lengths, displacements, MPI_INT, &type), check_datatype(type, 15000);
    MPI_Type_create_hindexed(3, lengths, offsets, MPI_INT, &type), check_datatype(type, 4);
    MPI_Type_create_indexed_block(3, 2, displacements, MPI_2INT, &type), check_datatype(type, 4);
    MPI_Type_create_hindexed_block(3, 2, offsets, MPI_INT, &type), check_datatype(type, 4);
    MPI_Type_vector(400, 1, 500, MPI_INT, &inner);
    MPI_Type_create_resized(inner, 0, sizeof(int), &column);
    MPI_Type_dup(column, &type), check_datatype(type, 450);
    MPI_Type_create_struct(2, (int[]){2, 1}, (MPI_Aint[]){8, -8}, (MPI_Datatype[]){column, MPI_INT}, &type), check_datatype(type, 1);
    for (int variant = 0; variant < 24; variant++) {
        int order = variant % 2 ? MPI_ORDER_C : MPI_ORDER_FORTRAN, sizes[] = {11, 5, 17};
        int distributions[] = {variant < 12 ? MPI_DISTRIBUTE_BLOCK : MPI_DISTRIBUTE_CYCLIC, MPI_DISTRIBUTE_NONE, MPI_DISTRIBUTE_CYCLIC};
        int arguments[] = {MPI_DISTRIBUTE_DFLT_DARG, MPI_DISTRIBUTE_DFLT_DARG, 3};
        int grid[] = {3, 1, 2}, block_lengths[] = {variant < 12 ? 4 : 1, 5, 3}, owner = variant / 2 % 6;
        MPI_Type_create_darray(6, owner, 3, sizes, distributions, arguments, grid, order, MPI_INT, &type);
        compare_datatypes(type, create_distribution(sizes, block_lengths, grid, owner, order), 2);
        if (variant < 2) MPI_Type_create_subarray(3, sizes, (int[]){4, 5, 2}, (int[]){6, 0, 9}, order, MPI_INT, &type), check_datatype(type, 2);
    }
}

struct Record {
    char letter;
    int32_t number;
    double value;
    struct { short value; int index; } location;
};

/* Typed and packed sends match typed and packed receives, and the padding stays untouched. */
static void test_padded_struct(int destination, int source) {
    enum { COUNT = 40000 };
    static struct Record records[COUNT], received[COUNT];
    static char packed[sizeof records], received_packed[sizeof records];
    MPI_Aint offsets[] = {offsetof(struct Record, letter), offsetof(struct Record, number), offsetof(struct Record, value), offsetof(struct Record, location)};
    MPI_Datatype type;
    MPI_Type_create_struct(4, (int[]){1, 1, 1, 1}, offsets, (MPI_Datatype[]){MPI_CHAR, MPI_INT32_T, MPI_DOUBLE, MPI_SHORT_INT}, &type);
    MPI_Type_commit(&type);
    for (int index = 0; index < COUNT; index++) records[index] = (struct Record){'a' + rank, index, index / 3.0, {-2, rank}};
    int length = 0;
    MPI_Pack(records, COUNT, type, packed, sizeof packed, &length, MPI_COMM_WORLD);
    for (int variant = 0; variant < 4; variant++) {
        int is_sent_packed = variant & 1, is_received_packed = variant & 2, position = 0;
        memset(received, 0x55, sizeof received);
        MPI_Sendrecv(is_sent_packed ? (void *)packed : records, is_sent_packed ? length : COUNT, is_sent_packed ? MPI_PACKED : type, destination, 2,
                     is_received_packed ? (void *)received_packed : received, is_received_packed ? length : COUNT,
                     is_received_packed ? MPI_PACKED : type, source, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        if (is_received_packed) MPI_Unpack(received_packed, length, &position, received, COUNT, type, MPI_COMM_WORLD);
        for (int index = 0; index < COUNT; index++) {
            struct Record *record = &received[index];
            CHECK(record->letter == 'a' + source && record->number == index && record->value == index / 3.0);
            CHECK(record->location.value == -2 && record->location.index == source && (&record->letter)[1] == 0x55);
        }
    }
    MPI_Type_free(&type);
}

static void test_bottom_and_partial_element(void) {
    int values[3] = {rank, 1, 2}, received[4] = {0}, count;
    MPI_Aint address;
    MPI_Datatype absolute, pair;
    MPI_Status status;
    MPI_Get_address(values, &address);
    MPI_Type_create_hindexed(1, (int[]){3}, &address, MPI_INT, &absolute);
    MPI_Type_contiguous(2, MPI_INT, &pair);
    MPI_Type_commit(&absolute), MPI_Type_commit(&pair);
    MPI_Sendrecv(MPI_BOTTOM, 1, absolute, peer, 3, received, 2, pair, peer, 3, MPI_COMM_WORLD, &status);
    MPI_Get_elements(&status, pair, &count);
    CHECK(count == 3 && get_count(&status, pair) == MPI_UNDEFINED && received[0] == peer && received[2] == 2);
    MPI_Type_free(&absolute), MPI_Type_free(&pair);
}

/* Long doubles cross sites exactly if both have the same format. Otherwise each call that has one is refused. */
static void test_long_double(void) {
    int digits = LDBL_MANT_DIG;
    long double value = 1 + (rank + 1) * LDBL_EPSILON, received = 0, maximum = 0;
    MPI_Datatype record;
    MPI_Sendrecv_replace(&digits, 1, MPI_INT, peer, 4, peer, 4, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Type_create_struct(2, (int[]){0, 1}, (MPI_Aint[]){0, 0}, (MPI_Datatype[]){MPI_INT, MPI_LONG_DOUBLE}, &record);
    MPI_Type_commit(&record);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    int codes[3];
    codes[0] = MPI_Send(&value, 1, MPI_LONG_DOUBLE, peer, 5, MPI_COMM_WORLD);
    codes[1] = MPI_Recv(&received, 1, record, peer, 5, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    codes[2] = MPI_Allreduce(&value, &maximum, 1, MPI_LONG_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
    for (int index = 0; index < 3; index++) {
        if (digits == LDBL_MANT_DIG) CHECK(codes[index] == MPI_SUCCESS);
        else CHECK(get_error_class(codes[index]) == MPI_ERR_TYPE && has_error_text(codes[index], "MPI_LONG_DOUBLE"));
    }
    if (digits == LDBL_MANT_DIG) CHECK(received == 1 + (peer + 1) * LDBL_EPSILON && maximum == 1 + size * LDBL_EPSILON);
    else CHECK(received == 0 && maximum == 0), printf("rank %d refused long doubles\n", rank);
}

int main(void) {
    start_test(MPI_THREAD_SINGLE);
    peer = (rank + size / 2) % size;
    test_constructors();
    test_padded_struct(peer, peer);
#ifdef OPEN_MPI
    /* Within a site, MPICH 4.0 with UCX reports a truncation for these messages, also without Farlink. */
    test_padded_struct((rank + 1) % size, (rank + size - 1) % size);
#endif
    test_bottom_and_partial_element();
    test_long_double();
    return finish_test();
}
