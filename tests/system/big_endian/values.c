/* Sends MPI types between the two halves of a job. The receiver computes the expected bits itself, so an error in one
 * direction cannot cancel one in the other. */
#include <mpi.h>
#include <stddef.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>

enum { STEP_COUNT = 6, DOUBLE_COUNT = 50000, CELL_COUNT = 40000, ROW_COUNT = 20000, MAX_RANK_COUNT = 8 };

/* 21 packed bytes, with 3 bytes of padding. No chunk size is a multiple of it. */
struct cell {
    char kind;
    int32_t index;
    double depth;
    float _Complex amplitude;
};

/* -0.0, the smallest and largest denormals, a signaling NaN, and a quiet NaN with a payload. */
static const uint64_t SPECIAL_DOUBLES[] = {1ull << 63, 1, (1ull << 52) - 1, 0x7ff0000000000001, 0xfff80123456789ab};

static int rank, size, peer, step;
static uint64_t doubles[3][DOUBLE_COUNT];
static struct cell cells[3][CELL_COUNT];
static int32_t matrices[2][ROW_COUNT * MAX_RANK_COUNT], columns[2][ROW_COUNT];
enum { SENT, RECEIVED, EXPECTED };

static uint64_t create_bits(int source, uint64_t index) {
    if (index % 101 < 5) return SPECIAL_DOUBLES[index % 101];
    uint64_t value = (uint64_t)source << 40 | (uint64_t)step << 32 | index;
    value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
    value = (value ^ value >> 27) * 0x94d049bb133111eb;
    return value ^ value >> 31;
}

static void check_bytes(const char *name, const void *actual, const void *expected, size_t byte_count) {
    if (memcmp(actual, expected, byte_count) == 0) return;
    fprintf(stderr, "rank %d, step %d: %s differ from the expected values\n", rank, step, name);
    MPI_Abort(MPI_COMM_WORLD, 1);
}

static void exchange_values(const void *sent, void *received, int count, MPI_Datatype type) {
    MPI_Sendrecv(sent, count, type, peer, 0, received, count, type, peer, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

static void check_doubles(const char *name, MPI_Datatype type, int count) {
    for (int index = 0; index < DOUBLE_COUNT; index++) {
        doubles[SENT][index] = doubles[RECEIVED][index] = create_bits(rank, index);
        doubles[EXPECTED][index] = create_bits(peer, index);
    }
    exchange_values(doubles[SENT], doubles[RECEIVED], count, type);
    check_bytes(name, doubles[RECEIVED], doubles[EXPECTED], sizeof doubles[0]);
}

static void fill_cells(struct cell *buffer, int source, int padding) {
    memset(buffer, padding, sizeof cells[0]);
    for (int index = 0; index < CELL_COUNT; index++) {
        uint64_t depth = create_bits(source, index), bits = create_bits(source, CELL_COUNT + index);
        uint64_t amplitude = create_bits(source, 2 * CELL_COUNT + index);
        uint32_t parts[2] = {amplitude >> 32, amplitude};
        buffer[index].kind = bits;
        buffer[index].index = bits >> 32;
        memcpy(&buffer[index].depth, &depth, sizeof depth);
        memcpy(&buffer[index].amplitude, parts, sizeof parts);
    }
}

/* The comparisons include the padding, which a receive must leave unmodified. */
static void check_cells(MPI_Datatype type) {
    static char packed[2][sizeof cells[0]];
    fill_cells(cells[SENT], rank, 0x11);
    fill_cells(cells[EXPECTED], peer, 0x22);
    fill_cells(cells[RECEIVED], rank, 0x22);
    exchange_values(cells[SENT], cells[RECEIVED], CELL_COUNT, type);
    check_bytes("structs", cells[RECEIVED], cells[EXPECTED], sizeof cells[0]);

    int packed_size = 0, position = 0;
    fill_cells(cells[RECEIVED], rank, 0x22);
    MPI_Pack(cells[SENT], CELL_COUNT, type, packed[SENT], sizeof packed[0], &packed_size, MPI_COMM_WORLD);
    exchange_values(packed[SENT], packed[RECEIVED], packed_size, MPI_PACKED);
    MPI_Unpack(packed[RECEIVED], packed_size, &position, cells[RECEIVED], CELL_COUNT, type, MPI_COMM_WORLD);
    check_bytes("packed structs", cells[RECEIVED], cells[EXPECTED], sizeof cells[0]);
}

static void check_matrix_columns(MPI_Datatype column_type, int root) {
    for (int index = 0; index < ROW_COUNT * size; index++) matrices[SENT][index] = create_bits(root, index);
    for (int row = 0; row < ROW_COUNT; row++) columns[SENT][row] = matrices[SENT][row * size + rank];
    MPI_Scatter(matrices[SENT], 1, column_type, columns[RECEIVED], ROW_COUNT, MPI_INT32_T, root, MPI_COMM_WORLD);
    check_bytes("scattered columns", columns[RECEIVED], columns[SENT], sizeof columns[0]);
    MPI_Gather(columns[SENT], ROW_COUNT, MPI_INT32_T, matrices[RECEIVED], 1, column_type, root, MPI_COMM_WORLD);
    if (rank == root) check_bytes("gathered columns", matrices[RECEIVED], matrices[SENT], sizeof columns[0] * size);
}

static void check_reductions(void) {
    double term = rank + 0.25, sum, expected_sum = size * (size - 1) / 2.0 + size * 0.25;
    MPI_Allreduce(&term, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    check_bytes("sums", &sum, &expected_sum, sizeof sum);
    struct { double value; int index; } candidate = {rank == step % size ? 1.5 : -1.0, 1000 + rank}, maximum;
    MPI_Allreduce(&candidate, &maximum, 1, MPI_DOUBLE_INT, MPI_MAXLOC, MPI_COMM_WORLD);
    check_bytes("indexes of the maximum", &maximum.index, &(int){1000 + step % size}, sizeof(int));
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    if (size > MAX_RANK_COUNT) MPI_Abort(MPI_COMM_WORLD, 2);
    peer = (rank + size / 2) % size;

    MPI_Aint offsets[] = {offsetof(struct cell, kind), offsetof(struct cell, index), offsetof(struct cell, depth),
                          offsetof(struct cell, amplitude)};
    MPI_Datatype field_types[] = {MPI_CHAR, MPI_INT32_T, MPI_DOUBLE, MPI_C_FLOAT_COMPLEX}, cell_type, vector, column_type;
    MPI_Type_create_struct(4, (int[]){1, 1, 1, 1}, offsets, field_types, &cell_type);
    MPI_Type_commit(&cell_type);
    MPI_Type_vector(ROW_COUNT, 1, size, MPI_INT32_T, &vector);
    MPI_Type_create_resized(vector, 0, sizeof(int32_t), &column_type);
    MPI_Type_commit(&column_type);

    for (step = 0; step < STEP_COUNT; step++) {
        check_doubles("doubles", MPI_DOUBLE, DOUBLE_COUNT);
        check_doubles("complex numbers", MPI_C_DOUBLE_COMPLEX, DOUBLE_COUNT / 2);
        check_cells(cell_type);
        check_matrix_columns(column_type, step % size);
        check_reductions();
    }
    MPI_Finalize();
    printf("verified %s-endian\n", __BYTE_ORDER__ == __ORDER_BIG_ENDIAN__ ? "big" : "little");
    return 0;
}
