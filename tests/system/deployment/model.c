/* Exchanges verified values around a ring of all ranks, until the file named by the argument exists. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

enum { VALUE_COUNT = 10000 };

int main(int argument_count, char **arguments) {
    static int sent[VALUE_COUNT], received[VALUE_COUNT];
    int rank, size, is_done = 0;
    MPI_Init(&argument_count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    const int source = (rank + size - 1) % size;
    for (int step = 1; !is_done; step++) {
        for (int index = 0; index < VALUE_COUNT; index++) sent[index] = (index + step) * size + rank;
        MPI_Sendrecv(sent, VALUE_COUNT, MPI_INT, (rank + 1) % size, 0, received, VALUE_COUNT, MPI_INT, source, 0,
                     MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        for (int index = 0; index < VALUE_COUNT; index++) {
            if (received[index] != (index + step) * size + source) MPI_Abort(MPI_COMM_WORLD, 9);
        }
        is_done = access(arguments[1], F_OK) == 0;
        MPI_Allreduce(MPI_IN_PLACE, &is_done, 1, MPI_INT, MPI_LOR, MPI_COMM_WORLD);
        printf("rank %d of %d verified step %d\n", rank, size, step);
        fflush(stdout);
        usleep(50000);
    }
    return MPI_Finalize();
}
