/* The program tracks writes to a receive buffer, as an incremental checkpoint does, and computes while a message arrives. */
#include <signal.h>
#include <sys/mman.h>

#include "check.h"

static volatile int *buffer;

static void allow_writes(int signal_number) {
    mprotect((void *)buffer, sizeof *buffer, PROT_READ | PROT_WRITE);
}

int main(void) {
    start_test(MPI_THREAD_SINGLE);
    signal(SIGSEGV, allow_writes);
    for (int distance = 1; distance <= 2; distance++) {
        MPI_Request request;
        const int partner = rank ^ distance, value = rank + 1;
        buffer = mmap(NULL, sizeof *buffer, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        MPI_Irecv((void *)buffer, 1, MPI_INT, partner, 0, MPI_COMM_WORLD, &request);
        MPI_Barrier(MPI_COMM_WORLD);
        usleep(rank > partner ? 100000 : 0);
        MPI_Send(&value, 1, MPI_INT, partner, 0, MPI_COMM_WORLD);
        usleep(300000);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        CHECK(*buffer == partner + 1);
    }
    return finish_test();
}
