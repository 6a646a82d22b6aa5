/* Times how the first half of the ranks moves a field to the second half, with the flow control of parallel I/O libraries:
 * a receiver posts its receive and sends a handshake, for which the sender waits. It verifies every value, and knows
 * nothing of Farlink. See docs/collectives.md.
 *
 * Usage: rearrangement GBPS ONE_WAY_MILLISECONDS MEBIBYTES */
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

enum { CALL_COUNT = 3, HANDSHAKE_TAG = 0, DATA_TAG = 1 };
static int rank, site_size;
static uint64_t *field, call_number;

static double read_clock(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
}

/* Sleeps while it waits, which leaves the processors to the ranks that still work. */
static double find_maximum(double value) {
    MPI_Request request;
    MPI_Iallreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD, &request);
    for (int is_complete = 0; MPI_Test(&request, &is_complete, MPI_STATUS_IGNORE), !is_complete;) usleep(2000);
    return value;
}

static uint64_t compute_value(uint64_t sender, uint64_t receiver, uint64_t index) {
    uint64_t value = (index + (call_number << 56 | sender << 44 | receiver << 32)) * 0x9e3779b97f4a7c15;
    return (value ^ value >> 29) * 0xbf58476d1ce4e5b9;
}

/* Each sender has a block of `count` values for each of the first `receiver_count` receivers. */
static void move_blocks(int receiver_count, long count, int is_blocking) {
    MPI_Request requests[site_size];
    int request_count = 0;
    for (int step = 0; rank < site_size && step < receiver_count; step++) {
        int receiver = (rank + step) % receiver_count, peer = site_size + receiver;
        MPI_Recv(NULL, 0, MPI_BYTE, peer, HANDSHAKE_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        uint64_t *block = field + receiver * count;
        if (is_blocking) MPI_Rsend(block, count, MPI_UINT64_T, peer, DATA_TAG, MPI_COMM_WORLD);
        else MPI_Irsend(block, count, MPI_UINT64_T, peer, DATA_TAG, MPI_COMM_WORLD, &requests[request_count++]);
    }
    for (int peer = 0; rank >= site_size && rank < site_size + receiver_count && peer < site_size; peer++) {
        MPI_Irecv(field + peer * count, count, MPI_UINT64_T, peer, DATA_TAG, MPI_COMM_WORLD, &requests[request_count++]);
        MPI_Send(NULL, 0, MPI_BYTE, peer, HANDSHAKE_TAG, MPI_COMM_WORLD);
    }
    MPI_Waitall(request_count, requests, MPI_STATUSES_IGNORE);
}

/* Returns the time from the common start until the last rank has returned. */
static double time_call(int receiver_count, long length, int is_blocking) {
    long count = length / 8 / site_size / receiver_count;
    call_number++;
    for (int receiver = 0; rank < site_size && receiver < receiver_count; receiver++)
        for (long index = 0; index < count; index++) field[receiver * count + index] = compute_value(rank, receiver, index);
    double start_time = find_maximum(read_clock()) + 0.1, delay = start_time - read_clock();
    if (delay > 0) usleep(delay * 1e6);
    move_blocks(receiver_count, count, is_blocking);
    double duration = find_maximum(read_clock()) - start_time;
    for (int sender = 0; rank >= site_size && rank < site_size + receiver_count && sender < site_size; sender++) {
        for (long index = 0; index < count; index++) {
            if (field[sender * count + index] == compute_value(sender, rank - site_size, index)) continue;
            fprintf(stderr, "rank %d has a wrong value at %ld of block %d\n", rank, index, sender);
            MPI_Abort(MPI_COMM_WORLD, 1);
        }
    }
    return duration;
}

static double read_peak_mebibytes(void) {
    struct rusage usage;
    getrusage(RUSAGE_SELF, &usage);
    return usage.ru_maxrss / 1024.0;
}

int main(int argument_count, char **arguments) {
    int size;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    if (argument_count != 4 || size % 2 != 0) {
        if (rank == 0) fprintf(stderr, "usage: rearrangement GBPS ONE_WAY_MILLISECONDS MEBIBYTES, on an even number of ranks\n");
        MPI_Abort(MPI_COMM_WORLD, 2);
    }
    site_size = size / 2;
    long length = atol(arguments[3]) << 20, own_length = rank == site_size ? length : length / site_size;
    field = memset(malloc(own_length), 1, own_length);
    double initial_mebibytes = read_peak_mebibytes();
    double floor = 2 * atof(arguments[2]) / 1e3 + length * 8 / (atof(arguments[1]) * 1e9);
    for (int pattern = 0; pattern < 4; pattern++) {
        int is_gather = pattern < 2, is_blocking = pattern % 2;
        double ratios[CALL_COUNT];
        for (int call = 0; call < CALL_COUNT; call++) ratios[call] = time_call(is_gather ? 1 : site_size, length, is_blocking) / floor;
        double growth = find_maximum(read_peak_mebibytes() - initial_mebibytes);
        if (rank != 0) continue;
        printf("%-13s %-6s:", is_gather ? "gather" : "rearrangement", is_blocking ? "Rsend" : "Irsend");
        for (int call = 0; call < CALL_COUNT; call++) printf(" %5.2f", ratios[call]);
        printf(" x floor, peak +%.0f MiB\n", growth);
    }
    MPI_Finalize();
}
