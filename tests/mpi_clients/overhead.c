/* Times an 8-byte ping-pong between ranks 0 and 1, through Farlink and directly in the native library. The two
 * alternate every millisecond in the same processes, so a busy machine affects both alike. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { BATCH_COUNT = 1001, ROUND_COUNT = 500 };

static int compare_times(const void *first, const void *second) {
    return (*(const double *)first > *(const double *)second) - (*(const double *)first < *(const double *)second);
}

static void measure_overhead(const char *name, MPI_Comm comm, int rank) {
    Dl_info native;
    dladdr(dlsym(RTLD_DEFAULT, "MPI_Wtime"), &native);
    void *library = dlopen(native.dli_fname, RTLD_NOLOAD | RTLD_LAZY);
    __typeof__(MPI_Send) *sends[] = {dlsym(library, "PMPI_Send"), MPI_Send};
    __typeof__(MPI_Recv) *receives[] = {dlsym(library, "PMPI_Recv"), MPI_Recv};
    static double times[2][BATCH_COUNT];
    for (int batch = 0; batch < 2 * BATCH_COUNT; batch++) {
        double value = 0, start = MPI_Wtime();
        for (int step = 0; step < 2 * ROUND_COUNT; step++) {
            if (step % 2 == rank) sends[batch % 2](&value, 1, MPI_DOUBLE, 1 - rank, 0, comm);
            else receives[batch % 2](&value, 1, MPI_DOUBLE, 1 - rank, 0, comm, MPI_STATUS_IGNORE);
        }
        times[batch % 2][batch / 2] = (MPI_Wtime() - start) * 1e9 / (2 * ROUND_COUNT);
    }
    for (int path = 0; path < 2; path++) qsort(times[path], BATCH_COUNT, sizeof(double), compare_times);
    if (rank == 0) printf("median: %s: native %.0f Farlink %.0f\n", name, times[0][BATCH_COUNT / 2], times[1][BATCH_COUNT / 2]);
}

int main(void) {
    int rank;
    MPI_Comm pair;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_split(MPI_COMM_WORLD, rank < 2, 0, &pair);
    if (rank < 2) measure_overhead("world", MPI_COMM_WORLD, rank), measure_overhead("local", pair, rank);
    return MPI_Finalize();
}
