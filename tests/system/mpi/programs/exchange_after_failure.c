/* The second site dies. Rank 0 then receives from it, and sends rank 1 a message that exceeds `receive_buffer`. Rank 1 asks
 * for that message only after a barrier, and must get the bytes of the time of the call. With the argument "interior",
 * rank 0 receives from rank 1 instead. */
#include "check.h"

enum { LENGTH = 8 << 20 };

int main(int argument_count, char **arguments) {
    static char values[LENGTH], incoming[LENGTH];
    MPI_Comm site;
    start_test(MPI_THREAD_SINGLE);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_split(MPI_COMM_WORLD, rank / 2, 0, &site);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank < 2) MPI_Send(NULL, 0, MPI_INT, 3, 1, MPI_COMM_WORLD);
    for (int source = 0; rank == 3 && source < 2; source++) MPI_Recv(NULL, 0, MPI_INT, source, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    while (rank == 2) pause();
    if (rank == 3) _exit(1);
    CHECK(MPI_Recv(NULL, 0, MPI_INT, 3, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE) != MPI_SUCCESS);
    if (rank == 1 && strcmp(arguments[1], "interior") == 0) MPI_Send(NULL, 0, MPI_CHAR, 0, 0, MPI_COMM_WORLD);
    if (rank == 0) {
        memset(values, 7, LENGTH);
        int source = strcmp(arguments[1], "interior") == 0 ? 1 : 3;
        int code = strcmp(arguments[1], "replace") == 0
                       ? MPI_Sendrecv_replace(values, LENGTH, MPI_CHAR, 1, 0, 3, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE)
                       : MPI_Sendrecv(values, LENGTH, MPI_CHAR, 1, 0, incoming, LENGTH, MPI_CHAR, source, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        CHECK((code == MPI_SUCCESS) == (source == 1));
        memset(values, 0, LENGTH);
    }
    MPI_Barrier(site);
    if (rank == 1) {
        CHECK(MPI_Recv(incoming, LENGTH, MPI_CHAR, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE) == MPI_SUCCESS);
        for (int index = 0; index < LENGTH; index++) CHECK(incoming[index] == 7);
    }
    write_checkpoint();
    MPI_Barrier(site);
    return MPI_Finalize() != MPI_SUCCESS;
}
