/* NetPIPE pairs the first and the last rank of MPI_COMM_WORLD. This layer, used in both the native and the Farlink
 * runs, shows it only ranks 0 and 1. With SITE_LOCAL, its messages use a communicator of these two ranks. */
#include <mpi.h>
#include <stdlib.h>
#include <unistd.h>

static MPI_Comm pair;

#ifdef SITE_LOCAL
#define TRANSLATE(comm) pair
#else
#define TRANSLATE(comm) comm
#endif

int MPI_Init(int *argument_count, char ***arguments) {
    int rank, flag = 0;
    MPI_Request request;
    PMPI_Init(argument_count, arguments);
    PMPI_Comm_rank(MPI_COMM_WORLD, &rank);
    PMPI_Comm_split(MPI_COMM_WORLD, rank < 2, 0, &pair);
    if (rank < 2) return MPI_SUCCESS;
    PMPI_Ibarrier(MPI_COMM_WORLD, &request);
    while (PMPI_Test(&request, &flag, MPI_STATUS_IGNORE) == MPI_SUCCESS && !flag) usleep(100000);
    exit(PMPI_Finalize());
}

int MPI_Finalize(void) {
    MPI_Request request;
    PMPI_Ibarrier(MPI_COMM_WORLD, &request);
    PMPI_Wait(&request, MPI_STATUS_IGNORE);
    return PMPI_Finalize();
}

int MPI_Comm_size(MPI_Comm comm, int *size) { return PMPI_Comm_size(pair, size); }

int MPI_Barrier(MPI_Comm comm) { return PMPI_Barrier(pair); }

int MPI_Send(const void *buffer, int count, MPI_Datatype datatype, int destination, int tag, MPI_Comm comm) {
    return PMPI_Send(buffer, count, datatype, destination, tag, TRANSLATE(comm));
}

int MPI_Recv(void *buffer, int count, MPI_Datatype datatype, int source, int tag, MPI_Comm comm, MPI_Status *status) {
    return PMPI_Recv(buffer, count, datatype, source, tag, TRANSLATE(comm), status);
}
