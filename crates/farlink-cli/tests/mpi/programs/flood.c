/* A sender that is faster than its receiver blocks, and neither grows beyond its budget. */
#include <sys/resource.h>

#include "check.h"

enum { MESSAGE_COUNT = 150000, MAX_GROWTH_KIB = 64 << 10 };

static long get_peak_kib(void) {
    struct rusage usage;
    getrusage(RUSAGE_SELF, &usage);
    return usage.ru_maxrss;
}

int main(void) {
    int values[256] = {0};
    start_test(MPI_THREAD_SINGLE);
    long initial_kib = get_peak_kib();
    for (int number = 0; number < MESSAGE_COUNT; number++) {
        values[255] = rank == 0 ? number : -1;
        if (rank == 0) MPI_Send(values, 256, MPI_INT, size - 1, 0, MPI_COMM_WORLD);
        if (rank != size - 1) continue;
        if (number % (MESSAGE_COUNT / 2) == 0) sleep(2);
        MPI_Recv(values, 256, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        CHECK(values[255] == number);
    }
    CHECK(get_peak_kib() - initial_kib < MAX_GROWTH_KIB);
    return finish_test();
}
