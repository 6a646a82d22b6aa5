/* Rank 0 posts one long send to another site. With the argument "free" it frees the request, and otherwise waits for it. */
#include "check.h"
#include <sys/resource.h>

enum { MEBIBYTE_COUNT = 128, LENGTH = MEBIBYTE_COUNT << 20 };

int main(int argument_count, char **arguments) {
    static char field[LENGTH];
    start_test(MPI_THREAD_SINGLE);
    if (rank == 0) {
        MPI_Request request;
        struct rusage before, after;
        memset(field, 1, LENGTH);
        getrusage(RUSAGE_SELF, &before);
        MPI_Isend(field, LENGTH, MPI_BYTE, size - 1, 0, MPI_COMM_WORLD, &request);
        if (strcmp(arguments[1], "free") == 0) MPI_Request_free(&request);
        MPI_Send(NULL, 0, MPI_BYTE, size - 1, 1, MPI_COMM_WORLD);
        MPI_Recv(NULL, 0, MPI_BYTE, size - 1, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        getrusage(RUSAGE_SELF, &after);
        if ((after.ru_maxrss - before.ru_maxrss) >> 10 > MEBIBYTE_COUNT / 2) puts("the copy exceeds send_buffer");
    } else if (rank == size - 1) {
        MPI_Recv(NULL, 0, MPI_BYTE, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Recv(field, LENGTH, MPI_BYTE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Send(NULL, 0, MPI_BYTE, 0, 1, MPI_COMM_WORLD);
    }
    return finish_test();
}
