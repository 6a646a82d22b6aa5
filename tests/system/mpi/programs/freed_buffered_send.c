/* Rank 0 frees a buffered send that fits no budget, and reuses its data after the detach. No call returns an error. */
#include "check.h"

enum { LENGTH = 8 << 20 };

int main(void) {
    static char field[LENGTH], buffer[1024 + MPI_BSEND_OVERHEAD];
    start_test(MPI_THREAD_SINGLE);
    int destinations[] = {1, size - 1};
    for (int index = 0; index < 2; index++) {
        if (rank == 0) {
            MPI_Request request;
            MPI_Buffer_attach(buffer, sizeof buffer);
            MPI_Ibsend(memset(field, 1, LENGTH), LENGTH, MPI_BYTE, destinations[index], 0, MPI_COMM_WORLD, &request);
            MPI_Request_free(&request);
            MPI_Buffer_detach(&(void *){NULL}, &(int){0});
            memset(field, 2, LENGTH);
            MPI_Send(NULL, 0, MPI_BYTE, destinations[index], 1, MPI_COMM_WORLD);
        } else if (rank == destinations[index]) {
            MPI_Recv(NULL, 0, MPI_BYTE, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            MPI_Recv(field, LENGTH, MPI_BYTE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            for (int offset = 0; offset < LENGTH; offset++) CHECK(field[offset] == 1);
        }
    }
    return finish_test();
}
