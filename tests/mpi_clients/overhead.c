/* Times an 8-byte ping-pong between ranks 0 and 1, through Farlink and directly in the native library. The two
 * alternate every millisecond in the same processes, so a busy machine affects both alike. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { BATCH_COUNT = 301, ROUND_COUNT = 300 };
enum { RECV, WAIT, WAITALL, METHOD_COUNT };
static const char *const METHOD_NAMES[] = {"Recv", "Irecv+Wait", "Irecv+Waitall"};
static void *library;

/* Declares the native function and Farlink's. */
#define DECLARE(name) __typeof__(MPI_##name) *name[] = {dlsym(library, "PMPI_" #name), MPI_##name}

static int compare_times(const void *first, const void *second) {
    return (*(const double *)first > *(const double *)second) - (*(const double *)first < *(const double *)second);
}

static double find_median(double *times) {
    qsort(times, BATCH_COUNT, sizeof *times, compare_times);
    return times[BATCH_COUNT / 2];
}

/* The peer's rank in `comm` is its native rank plus `offset`. */
static void measure_overhead(const char *name, MPI_Comm comm, int offset, int method) {
    DECLARE(Send); DECLARE(Recv); DECLARE(Irecv); DECLARE(Wait); DECLARE(Waitall); DECLARE(Comm_rank);
    double times[2][BATCH_COUNT], differences[BATCH_COUNT];
    int rank;
    Comm_rank[0](comm, &rank);
    for (int batch = 0; batch < 2 * BATCH_COUNT; batch++) {
        int path = batch % 2, peer = 1 - rank + path * offset;
        double value = 0, start = MPI_Wtime();
        for (int step = 0; step < 2 * ROUND_COUNT; step++) {
            MPI_Request request;
            MPI_Status status;
            if (step % 2 == rank) Send[path](&value, 1, MPI_DOUBLE, peer, 0, comm);
            else if (method == RECV) Recv[path](&value, 1, MPI_DOUBLE, peer, 0, comm, &status);
            else Irecv[path](&value, 1, MPI_DOUBLE, peer, 0, comm, &request), method == WAIT ? Wait[path](&request, &status) : Waitall[path](1, &request, &status);
        }
        times[path][batch / 2] = (MPI_Wtime() - start) * 1e9 / (2 * ROUND_COUNT);
        if (path == 1) differences[batch / 2] = times[1][batch / 2] - times[0][batch / 2];
    }
    if (rank == 0) printf("median: %s, %s: native %.0f, added %.0f\n", name, METHOD_NAMES[method], find_median(times[0]), find_median(differences));
}

int main(void) {
    int rank;
    Dl_info native;
    MPI_Comm pair, reversed;
    MPI_Init(NULL, NULL);
    dladdr(dlsym(RTLD_DEFAULT, "MPI_Wtime"), &native);
    library = dlopen(native.dli_fname, RTLD_NOLOAD | RTLD_LAZY);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_split(MPI_COMM_WORLD, rank < 2, 0, &pair);
    /* The other site's rank comes first, as it does in the world of every site but the first. */
    MPI_Comm_split(MPI_COMM_WORLD, 0, -rank, &reversed);
    for (int method = 0; method < METHOD_COUNT && rank < 2; method++) {
        measure_overhead("world", MPI_COMM_WORLD, 0, method);
        measure_overhead("translated", reversed, 1, method);
        measure_overhead("local", pair, 0, method);
    }
    return MPI_Finalize();
}
