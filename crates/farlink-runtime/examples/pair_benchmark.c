/* The loops of pair_benchmark.rs on an MPI library, for comparison with the local path.
 *
 *   mpicc -O2 -o pair_benchmark pair_benchmark.c && mpirun -np 2 ./pair_benchmark
 */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { WINDOW_LENGTH = 16 };
static const int LENGTHS[] = {8, 256, 4 << 10, 32 << 10, 256 << 10, 1 << 20, 16 << 20};

static void run_ping_pong(int rank, char *buffer, int length, int round_count) {
    for (int step = 0; step < 2 * round_count; step++) {
        if (step % 2 == rank) MPI_Send(buffer, length, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD);
        else MPI_Recv(buffer, length, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
}

static void measure_length(int rank, int length) {
    int round_count = (1 << 30) / length < 200000 ? (1 << 30) / length : 200000;
    int window_count = 2 * round_count / WINDOW_LENGTH;
    char *buffer = malloc(length), *buffers[WINDOW_LENGTH];
    srand(rank + 1);
    for (int index = 0; index < length; index++) buffer[index] = (char)rand();
    for (int index = 0; index < WINDOW_LENGTH; index++) buffers[index] = memcpy(malloc(length), buffer, length);

    run_ping_pong(rank, buffer, length, round_count / 10);
    double start = MPI_Wtime();
    run_ping_pong(rank, buffer, length, round_count);
    double latency = (MPI_Wtime() - start) / (2.0 * round_count);

    start = MPI_Wtime();
    for (int window = 0; window < window_count; window++) {
        MPI_Request requests[WINDOW_LENGTH];
        for (int index = 0; index < WINDOW_LENGTH; index++) {
            if (rank == 0) MPI_Isend(buffers[index], length, MPI_BYTE, 1, 0, MPI_COMM_WORLD, &requests[index]);
            else MPI_Irecv(buffers[index], length, MPI_BYTE, 0, 0, MPI_COMM_WORLD, &requests[index]);
        }
        MPI_Waitall(WINDOW_LENGTH, requests, MPI_STATUSES_IGNORE);
        if (rank == 0) MPI_Recv(NULL, 0, MPI_BYTE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        else MPI_Send(NULL, 0, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
    }
    double bandwidth = (double)window_count * WINDOW_LENGTH * length / (MPI_Wtime() - start);

    for (int index = 0; index < WINDOW_LENGTH; index++) {
        if (memcmp(buffers[index], buffer, length) != 0) MPI_Abort(MPI_COMM_WORLD, 1);
        free(buffers[index]);
    }
    free(buffer);
    if (rank == 0) printf("%9d bytes %10.3f us %8.3f GB/s\n", length, latency * 1e6, bandwidth / 1e9);
}

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (size_t index = 0; index < sizeof LENGTHS / sizeof *LENGTHS; index++) measure_length(rank, LENGTHS[index]);
    MPI_Finalize();
    return 0;
}
