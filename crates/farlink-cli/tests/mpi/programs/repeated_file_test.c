/* Polls MPI_Testall on a file request that completes at once, and a receive from the other site that comes later. */
#include "check.h"

int main(void) {
    start_test(MPI_THREAD_SINGLE);
    MPI_Request requests[2];
    MPI_File file;
    if (rank == 0) {
        MPI_File_open(MPI_COMM_SELF, "output", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
        MPI_File_iwrite_at(file, 0, &rank, 1, MPI_INT, &requests[0]);
        MPI_Irecv(NULL, 0, MPI_INT, size - 1, 0, MPI_COMM_WORLD, &requests[1]);
        write_checkpoint();
        for (int flag = 0, count = 0; !flag; usleep(10000)) {
            MPI_Testall(2, requests, &flag, MPI_STATUSES_IGNORE);
            if (++count == 300) MPI_Send(NULL, 0, MPI_INT, size - 1, 0, MPI_COMM_WORLD);
        }
        MPI_File_close(&file);
    } else if (rank == size - 1) {
        MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Send(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
    }
    return finish_test();
}
