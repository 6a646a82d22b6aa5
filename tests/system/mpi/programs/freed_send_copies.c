/* Rank 0 posts sends to another site, which fit no budget and have no receive yet, and then frees their requests.
 * The macro POST_SEND replaces MPI_Ibsend. */
#include "check.h"
#include <sys/resource.h>

#ifndef POST_SEND
#define POST_SEND MPI_Ibsend
#endif

enum { LENGTH = 8 << 20, SEND_COUNT = 16, TOTAL_MEBIBYTES = SEND_COUNT * (LENGTH >> 20) };

static long get_peak_mebibytes(void) {
    struct rusage usage;
    getrusage(RUSAGE_SELF, &usage);
    return usage.ru_maxrss >> 10;
}

int main(void) {
    static char field[LENGTH], buffer[1024 + MPI_BSEND_OVERHEAD];
    start_test(MPI_THREAD_SINGLE);
    if (rank == 0) {
        MPI_Request requests[SEND_COUNT];
        MPI_Buffer_attach(buffer, sizeof buffer);
        memset(field, 1, LENGTH);
        long initial_peak = get_peak_mebibytes();
        for (int index = 0; index < SEND_COUNT; index++) POST_SEND(field, LENGTH, MPI_BYTE, size - 1, 0, MPI_COMM_WORLD, &requests[index]);
        long posted_peak = get_peak_mebibytes();
        CHECK(posted_peak - initial_peak < TOTAL_MEBIBYTES / 2);
        for (int index = 0; index < SEND_COUNT; index++) MPI_Request_free(&requests[index]);
        if (get_peak_mebibytes() - posted_peak > TOTAL_MEBIBYTES / 2) puts("the copies exceed the budgets");
        MPI_Send(NULL, 0, MPI_BYTE, size - 1, 1, MPI_COMM_WORLD);
    } else if (rank == size - 1) {
        MPI_Recv(NULL, 0, MPI_BYTE, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        for (int index = 0; index < SEND_COUNT; index++) MPI_Recv(field, LENGTH, MPI_BYTE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    return finish_test();
}
