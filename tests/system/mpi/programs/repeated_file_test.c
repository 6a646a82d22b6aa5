/* Polls MPI_Testall on a file request that completes at once, and a receive from the other site that comes later. The
 * later rounds reuse the handle of the file request. */
#include "check.h"

int main(void) {
    start_test(MPI_THREAD_SINGLE);
    MPI_Request requests[2];
    MPI_Status statuses[2];
    MPI_File file;
    if (rank == 0) MPI_File_open(MPI_COMM_SELF, "output", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    for (int round = 1; round <= 3; round++) {
        if (rank == 0) {
            MPI_File_iwrite_at(file, 0, &round, 1, MPI_INT, &requests[0]);
            MPI_Irecv(NULL, 0, MPI_INT, size - 1, 0, MPI_COMM_WORLD, &requests[1]);
            for (int flag = 0, count = 0; !flag; usleep(10000)) {
                MPI_Testall(2, requests, &flag, statuses);
                if (++count == 100) MPI_Send(NULL, 0, MPI_INT, size - 1, 0, MPI_COMM_WORLD);
            }
            CHECK(get_count(&statuses[0], MPI_INT) == 1);
            int value = 0;
            MPI_File_iread_at(file, 0, &value, 1, MPI_INT, &requests[0]);
            MPI_Wait(&requests[0], MPI_STATUS_IGNORE);
            CHECK(value == round);
        } else if (rank == size - 1) {
            MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            MPI_Send(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
        }
    }
    if (rank == 0) MPI_File_close(&file);
    return finish_test();
}
