/* Each pair of the first site takes a turn, in which its source stays outside MPI after `MPI_Isend` until the destination has
 * the message. All other ranks stay outside too. The second site has two ranks. */
#include <sys/mman.h>

#include "check.h"

/* The number of turns that sources and destinations have ended. */
static _Atomic int *ended_count;

static void wait_until_ended(int expected_count) {
    for (double start_time = MPI_Wtime(); *ended_count < expected_count; usleep(300)) CHECK(MPI_Wtime() < start_time + 60);
}

int main(void) {
    int descriptor = open("turns", O_RDWR | O_CREAT, 0600);
    CHECK(ftruncate(descriptor, sizeof *ended_count) == 0);
    ended_count = mmap(NULL, sizeof *ended_count, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    start_test(MPI_THREAD_SINGLE);
    MPI_Barrier(MPI_COMM_WORLD);
    int site_size = size - 2, turn_count = site_size * (site_size - 1);
    for (int turn = 0; turn < turn_count; turn++) {
        int source = turn % site_size, destination = (source + 1 + turn / site_size) % site_size, value = -1;
        MPI_Request request;
        wait_until_ended(2 * turn);
        if (rank == source) {
            usleep(5000);
            MPI_Isend(&turn, 1, MPI_INT, destination, 0, MPI_COMM_WORLD, &request);
            wait_until_ended(2 * turn + 1);
            MPI_Wait(&request, MPI_STATUS_IGNORE);
        } else if (rank == destination) {
            MPI_Recv(&value, 1, MPI_INT, source, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            CHECK(value == turn);
        }
        *ended_count += rank == source || rank == destination;
    }
    wait_until_ended(2 * turn_count);
    return finish_test();
}
