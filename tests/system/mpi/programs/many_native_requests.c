/* One MPI_Waitall has 150,000 native receives, and one from the other site whose message follows theirs. */
#include "check.h"

enum { COUNT = 150000 };

int main(void) {
    static MPI_Request requests[COUNT + 1];
    static int values[COUNT];
    start_test(MPI_THREAD_SINGLE);
    MPI_Comm site_comm;
    MPI_Comm_split(MPI_COMM_WORLD, rank / 2, 0, &site_comm);
    for (int index = 0; rank == 0 && index < COUNT; index++) MPI_Irecv(&values[index], 1, MPI_INT, 1, 0, site_comm, &requests[index]);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) {
        MPI_Irecv(NULL, 0, MPI_INT, 2, 0, MPI_COMM_WORLD, &requests[COUNT]);
        MPI_Waitall(COUNT + 1, requests, MPI_STATUSES_IGNORE);
        for (int index = 0; index < COUNT; index++) CHECK(values[index] == index);
    } else if (rank == 1) {
        for (int index = 0; index < COUNT; index++) MPI_Send(&index, 1, MPI_INT, 0, 0, site_comm);
        MPI_Send(NULL, 0, MPI_INT, 2, 0, MPI_COMM_WORLD);
    } else if (rank == 2) {
        MPI_Recv(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Send(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
    }
    return finish_test();
}
