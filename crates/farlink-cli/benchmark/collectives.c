/* Times large collectives between two sites of equal size on one machine, whose ranks share a clock, and verifies every
 * value. It knows nothing of Farlink. See docs/collectives.md.
 *
 * Usage: collectives GBPS ONE_WAY_MILLISECONDS MEBIBYTES...
 * Each size is what crosses the link in its busier direction. */
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

enum operation { BROADCAST, ALLGATHERV, GATHERV, ALLTOALLV, ALLREDUCE, ALLREDUCE_IN_PLACE, OPERATION_COUNT };
static const char *const OPERATION_NAMES[] = {"bcast", "allgatherv", "gatherv", "alltoallv", "allreduce", "in place"};
enum { CALL_COUNT = 3 };
/* A call starts this long after the last rank is ready. */
static const double START_DELAY = 0.1;

static int rank, size;
static uint64_t *input, *output;
/* Differs for each call, so that no data repeats. */
static uint64_t call_number;

static double read_clock(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
}

/* Incompressible values. They are linear in `source`, so a sum needs no loop over the ranks. */
static uint64_t compute_value(uint64_t source, uint64_t index) {
    uint64_t value = (index + (call_number << 40)) * 0x9e3779b97f4a7c15;
    return (value ^ value >> 29) * 0xbf58476d1ce4e5b9 * (2 * source + 1);
}

/* Sleeps while it waits, which leaves the processors to the ranks that still work. */
static double find_maximum(double value) {
    MPI_Request request;
    MPI_Iallreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD, &request);
    for (int is_complete = 0; MPI_Test(&request, &is_complete, MPI_STATUS_IGNORE), !is_complete;) usleep(2000);
    return value;
}

/* `count` is that of one block. */
static void run_operation(enum operation operation, int count) {
    int counts[size], offsets[size];
    MPI_Datatype type = MPI_UINT64_T;
    MPI_Comm world = MPI_COMM_WORLD;
    for (int index = 0; index < size; index++) counts[index] = count, offsets[index] = index * (operation < ALLREDUCE && operation != BROADCAST ? count : 0);
    if (operation == BROADCAST) MPI_Bcast(rank == 0 ? input : output, count, type, 0, world);
    if (operation == ALLGATHERV) MPI_Allgatherv(input, count, type, output, counts, offsets, type, world);
    if (operation == GATHERV) MPI_Gatherv(input, count, type, output, counts, offsets, type, 0, world);
    if (operation == ALLTOALLV) MPI_Alltoallv(input, counts, offsets, type, output, counts, offsets, type, world);
    if (operation == ALLREDUCE) MPI_Allreduce(input, output, count, type, MPI_SUM, world);
    if (operation == ALLREDUCE_IN_PLACE) MPI_Allreduce(MPI_IN_PLACE, output, count, type, MPI_SUM, world);
}

static void verify_output(enum operation operation, long count) {
    if ((operation == BROADCAST && rank == 0) || (operation == GATHERV && rank != 0)) return;
    int block_count = operation == BROADCAST || operation >= ALLREDUCE ? 1 : size;
    uint64_t factor = operation >= ALLREDUCE ? (uint64_t)size * size : 1;
    for (int source = 0; source < block_count; source++) {
        for (long index = 0; index < count; index++) {
            uint64_t expected = factor * compute_value(source, index + (operation == ALLTOALLV ? rank * count : 0));
            if (output[source * count + index] == expected) continue;
            fprintf(stderr, "%s: rank %d has a wrong value at %ld of block %d\n", OPERATION_NAMES[operation], rank, index, source);
            MPI_Abort(MPI_COMM_WORLD, 1);
        }
    }
}

/* Returns the time from the common start until the last rank has returned. */
static double time_call(enum operation operation, long length) {
    int site_size = size / 2;
    long count = length / 8 / (operation == ALLTOALLV ? site_size * site_size : operation == ALLGATHERV || operation == GATHERV ? site_size : 1);
    uint64_t *operand = operation == ALLREDUCE_IN_PLACE ? output : input;
    call_number++;
    for (long index = 0; index < count * (operation == ALLTOALLV ? size : 1); index++) operand[index] = compute_value(rank, index);
    double start_time = find_maximum(read_clock()) + START_DELAY, delay = start_time - read_clock();
    if (delay > 0) usleep(delay * 1e6);
    run_operation(operation, count);
    double duration = find_maximum(read_clock()) - start_time;
    verify_output(operation, count);
    return duration;
}

static double read_peak_mebibytes(void) {
    struct rusage usage;
    getrusage(RUSAGE_SELF, &usage);
    return usage.ru_maxrss / 1024.0;
}

int main(int argument_count, char **arguments) {
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    if (argument_count < 4 || size % 2 != 0) {
        if (rank == 0) fprintf(stderr, "usage: collectives GBPS ONE_WAY_MILLISECONDS MEBIBYTES..., on an even number of ranks\n");
        MPI_Abort(MPI_COMM_WORLD, 2);
    }
    long max_length = 0;
    for (int index = 3; index < argument_count; index++)
        if (atol(arguments[index]) << 20 > max_length) max_length = atol(arguments[index]) << 20;
    input = memset(malloc(2 * max_length), 1, 2 * max_length);
    output = memset(malloc(2 * max_length), 1, 2 * max_length);
    double initial_mebibytes = read_peak_mebibytes();
    for (int index = 3; index < argument_count; index++) {
        long length = atol(arguments[index]) << 20;
        double floor = atof(arguments[2]) / 1e3 + length * 8 / (atof(arguments[1]) * 1e9);
        for (enum operation operation = 0; operation < OPERATION_COUNT; operation++) {
            double ratios[CALL_COUNT];
            for (int call = 0; call < CALL_COUNT; call++) ratios[call] = time_call(operation, length) / floor;
            double growth = find_maximum(read_peak_mebibytes() - initial_mebibytes);
            if (rank != 0) continue;
            printf("%-10s %4ld MiB:", OPERATION_NAMES[operation], length >> 20);
            for (int call = 0; call < CALL_COUNT; call++) printf(" %5.2f", ratios[call]);
            printf(" x floor, peak +%.0f MiB\n", growth);
        }
    }
    MPI_Finalize();
}
