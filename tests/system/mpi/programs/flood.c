/* A sender that is faster than its receiver blocks, and neither grows beyond its budget. The argument is the
 * message count. The receiver at first posts no receive, and later pauses. */
#include <sys/resource.h>

#include "check.h"

/* BLOCKED_NUMBER messages are more than both budgets hold. */
enum { BLOCKED_NUMBER = 10000, PAUSE_INTERVAL = 5000, MAX_GROWTH_KIB = 64 << 10 };

static long get_peak_kib(void) {
    struct rusage usage;
    getrusage(RUSAGE_SELF, &usage);
    return usage.ru_maxrss;
}

int main(int argument_count, char **arguments) {
    int values[256] = {0}, message_count = atoi(arguments[1]);
    start_test(MPI_THREAD_SINGLE);
    long initial_kib = get_peak_kib();
    for (int number = 0; number < message_count; number++) {
        values[255] = rank == 0 ? number : -1;
        if (rank == 0) MPI_Send(values, 256, MPI_INT, size - 1, 0, MPI_COMM_WORLD);
        if (rank == 0 && number == BLOCKED_NUMBER) CHECK(access("checkpoint-3", F_OK) == 0);
        if (rank != size - 1) continue;
        if (number % (message_count / 2) == 0) sleep(2), write_checkpoint();
        if (number % PAUSE_INTERVAL == 0) usleep(20000);
        MPI_Recv(values, 256, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        CHECK(values[255] == number);
    }
    CHECK(get_peak_kib() - initial_kib < MAX_GROWTH_KIB);
    return finish_test();
}
