/* Times messages within the first site, on MPI_COMM_WORLD and on the site's native communicator. The last rank is the other site.
 * Usage: benchmark ping_pong | halo | late_receiver */
#define _GNU_SOURCE
#include <mpi.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { SAMPLE_COUNT = 15, MAX_LENGTH = 16 << 20, NEIGHBOR_COUNT = 2, FLOOD_COUNT = 1000000 };

static int rank, site_size;
static MPI_Comm site;
static char *output, *input;

typedef struct {
    int length, iteration_count;
    /* The mean time of a rank's computation in each iteration, which varies by half of that, and whether the halo overlaps it. */
    double compute_us;
    int has_overlap;
} Case;

static void check_value(int value, int expected) {
    if (value != expected) {
        fprintf(stderr, "rank %d: received %d, expected %d\n", rank, value, expected);
        MPI_Abort(MPI_COMM_WORLD, 1);
    }
}

static void write_stamp(char *bytes, int length, int value) { bytes[0] = bytes[length - 1] = value % 127; }

static void check_stamp(char *bytes, int length, int value) {
    check_value(bytes[0], value % 127);
    check_value(bytes[length - 1], value % 127);
}

static void run_ping_pong(MPI_Comm comm, Case test, int iteration) {
    if (rank == iteration % 2) {
        write_stamp(output, test.length, iteration);
        MPI_Send(output, test.length, MPI_BYTE, 1 - rank, 0, comm);
    } else {
        MPI_Recv(input, test.length, MPI_BYTE, 1 - rank, 0, comm, MPI_STATUS_IGNORE);
        check_stamp(input, test.length, iteration);
    }
}

static void run_computation(Case test, int iteration) {
    unsigned seed = iteration * 64 + rank;
    rand_r(&seed);
    for (double end = MPI_Wtime() + test.compute_us * 1e-6 * (0.5 + rand_r(&seed) / (double)RAND_MAX); MPI_Wtime() < end;) {}
}

static void run_halo(MPI_Comm comm, Case test, int iteration) {
    MPI_Request requests[2 * NEIGHBOR_COUNT];
    int neighbors[NEIGHBOR_COUNT] = {(rank + 1) % site_size, (rank + site_size - 1) % site_size};
    for (int side = 0; side < NEIGHBOR_COUNT; side++) {
        MPI_Irecv(input + side * test.length, test.length, MPI_BYTE, neighbors[side], 1 - side, comm, &requests[side]);
    }
    for (int side = 0; side < NEIGHBOR_COUNT; side++) {
        char *bytes = memset(output + side * test.length, (iteration + rank) % 127, test.length);
        MPI_Isend(bytes, test.length, MPI_BYTE, neighbors[side], side, comm, &requests[NEIGHBOR_COUNT + side]);
    }
    if (test.has_overlap) run_computation(test, iteration);
    MPI_Waitall(2 * NEIGHBOR_COUNT, requests, MPI_STATUSES_IGNORE);
    for (int side = 0; side < NEIGHBOR_COUNT; side++) check_stamp(input + side * test.length, test.length, iteration + neighbors[side]);
    if (!test.has_overlap && test.compute_us > 0) run_computation(test, iteration);
}

static int compare_times(const void *first, const void *second) { return *(double *)first < *(double *)second ? -1 : 1; }

/* Prints the median time of an iteration on each communicator, from alternating samples. */
static void measure_case(const char *name, void (*run_iteration)(MPI_Comm, Case, int), Case test) {
    double times[2][SAMPLE_COUNT];
    for (int sample = 0; sample < 2 * SAMPLE_COUNT; sample++) {
        MPI_Barrier(site);
        double start = MPI_Wtime();
        for (int iteration = 0; iteration < test.iteration_count; iteration++) run_iteration(sample % 2 ? MPI_COMM_WORLD : site, test, iteration);
        times[sample % 2][sample / 2] = (MPI_Wtime() - start) * 1e6 / test.iteration_count;
    }
    for (int index = 0; index < 2; index++) qsort(times[index], SAMPLE_COUNT, sizeof(double), compare_times);
    double native = times[0][SAMPLE_COUNT / 2], world = times[1][SAMPLE_COUNT / 2];
    if (rank == 0) printf("%-24s %9d B: native %9.2f us, world %9.2f us, ratio %.2f\n", name, test.length, native, world, world / native);
    fflush(stdout);
}

static void measure_late_receiver(void) {
    int message[16] = {0};
    MPI_Barrier(site);
    double start = MPI_Wtime();
    if (rank == 1) sleep(1);
    for (int index = 0; index < FLOOD_COUNT; index++) {
        if (rank == 0) message[0] = index, MPI_Send(message, 16, MPI_INT, 1, 0, MPI_COMM_WORLD);
        if (rank == 1) MPI_Recv(message, 16, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE), check_value(message[0], index);
    }
    if (rank == 1) printf("%d sends of 64 B: received %.2f s after the receiver's delay of 1 s\n", FLOOD_COUNT, MPI_Wtime() - start - 1);
}

/* Binds this thread to a processor of its own. */
static void bind_thread(void) {
    cpu_set_t allowed, selected;
    sched_getaffinity(0, sizeof allowed, &allowed);
    CPU_ZERO(&selected);
    for (int processor = 0, index = 0; processor < CPU_SETSIZE; processor++) {
        if (CPU_ISSET(processor, &allowed) && index++ == rank % CPU_COUNT(&allowed)) CPU_SET(processor, &selected);
    }
    sched_setaffinity(0, sizeof selected, &selected);
}

int main(int count, char **arguments) {
    MPI_Init(&count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &site_size);
    site_size--;
    MPI_Comm_split(MPI_COMM_WORLD, rank == site_size, rank, &site);
    output = memset(malloc(MAX_LENGTH), 1, MAX_LENGTH), input = memset(malloc(MAX_LENGTH), 1, MAX_LENGTH);
    bind_thread();
    if (rank == site_size) {
    } else if (!strcmp(arguments[1], "ping_pong")) {
        for (int *length = (int[]){8, 1 << 10, 16 << 10, 32 << 10, 64 << 10, 256 << 10, 1 << 20, MAX_LENGTH, 0}; *length; length++) {
            measure_case("one way", run_ping_pong, (Case){*length, 2 + 2 * ((4 << 20) / (*length + 4000))});
        }
    } else if (!strcmp(arguments[1], "halo")) {
        for (int *length = (int[]){8 << 10, 64 << 10, 1 << 20, 0}; *length; length++) {
            measure_case("halo", run_halo, (Case){*length, 2 + (4 << 20) / *length});
            measure_case("halo, then 5 ms of work", run_halo, (Case){*length, 6, 5000, 0});
            measure_case("halo during 5 ms of work", run_halo, (Case){*length, 6, 5000, 1});
        }
    } else {
        measure_late_receiver();
    }
    return MPI_Finalize();
}
