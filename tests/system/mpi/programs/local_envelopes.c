/* Non-blocking sends within a site outrun their receives. */
#include "check.h"

static long read_resident_bytes(void) {
    long total_page_count, resident_page_count;
    FILE *file = fopen("/proc/self/statm", "r");
    CHECK(fscanf(file, "%ld %ld", &total_page_count, &resident_page_count) == 2);
    fclose(file);
    return resident_page_count * sysconf(_SC_PAGESIZE);
}

enum { MESSAGE_COUNT = 120000, GROWTH_THRESHOLD = 32 << 20 };
static MPI_Request requests[MESSAGE_COUNT];

/* Rank 1 posts no receive until 2 s after rank 0 has posted every send. The threshold is 8 times the test's
 * receive_buffer of 4 MiB. Rank 2 passes the news on, because a message from rank 0 would take the others along. */
int main(void) {
    start_test(MPI_THREAD_SINGLE);
    long initial_bytes = read_resident_bytes();
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) {
        for (int index = 0; index < MESSAGE_COUNT; index++)
            MPI_Isend(&rank, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, &requests[index]);
        MPI_Send(NULL, 0, MPI_INT, 2, 0, MPI_COMM_WORLD);
        for (int index = 0; index < MESSAGE_COUNT; index++) MPI_Wait(&requests[index], MPI_STATUS_IGNORE);
    } else if (rank == 2) {
        MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
    } else if (rank == 1) {
        MPI_Recv(NULL, 0, MPI_INT, 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        sleep(2);
        if (read_resident_bytes() - initial_bytes < GROWTH_THRESHOLD) printf("the receiver stays within its budget\n");
        for (int index = 0; index < MESSAGE_COUNT; index++)
            MPI_Recv(&(int){0}, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    return finish_test();
}
