/* NetPIPE pairs the first and the last rank of MPI_COMM_WORLD. This layer, used in both the native and the Farlink
 * runs, shows it only ranks 0 and 1. With SITE_LOCAL, its messages use a communicator of these two ranks.
 *
 * The two jobs run at once on the same processors, and alternate at the barrier that precedes each trial. A virtual
 * machine's host moves processors that go idle, which changes the times between separate runs by a factor of two. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static MPI_Comm pair;
/* A byte in a rank's FIFO lets it run. */
static int own_fifo, other_fifo;

#ifdef SITE_LOCAL
#define TRANSLATE(comm) pair
#else
#define TRANSLATE(comm) comm
#endif

static int open_fifo(const char *job_variable, int rank) {
    char path[64];
    snprintf(path, sizeof path, "%s-%d.fifo", getenv(job_variable), rank);
    return open(path, O_RDWR);
}

static void resume_other_job(void) {
    if (write(other_fifo, "", 1) != 1) abort();
}

static void wait_for_other_job(void) {
    char byte;
    if (read(own_fifo, &byte, 1) != 1) abort();
}

int MPI_Init(int *argument_count, char ***arguments) {
    int rank, flag = 0;
    MPI_Request request;
    PMPI_Init(argument_count, arguments);
    PMPI_Comm_rank(MPI_COMM_WORLD, &rank);
    PMPI_Comm_split(MPI_COMM_WORLD, rank < 2, 0, &pair);
    if (rank < 2) {
        own_fifo = open_fifo("OWN_JOB", rank);
        other_fifo = open_fifo("OTHER_JOB", rank);
        if (getenv("IS_SECOND_JOB")[0] == '1') wait_for_other_job();
        return MPI_SUCCESS;
    }
    PMPI_Ibarrier(MPI_COMM_WORLD, &request);
    while (PMPI_Test(&request, &flag, MPI_STATUS_IGNORE) == MPI_SUCCESS && !flag) usleep(100000);
    exit(PMPI_Finalize());
}

int MPI_Finalize(void) {
    MPI_Request request;
    MPI_Barrier(pair);
    resume_other_job();
    PMPI_Ibarrier(MPI_COMM_WORLD, &request);
    PMPI_Wait(&request, MPI_STATUS_IGNORE);
    return PMPI_Finalize();
}

int MPI_Comm_size(MPI_Comm comm, int *size) { return PMPI_Comm_size(pair, size); }

int MPI_Barrier(MPI_Comm comm) {
    PMPI_Barrier(pair);
    resume_other_job();
    wait_for_other_job();
    return PMPI_Barrier(pair);
}

int MPI_Send(const void *buffer, int count, MPI_Datatype datatype, int destination, int tag, MPI_Comm comm) {
    return PMPI_Send(buffer, count, datatype, destination, tag, TRANSLATE(comm));
}

int MPI_Recv(void *buffer, int count, MPI_Datatype datatype, int source, int tag, MPI_Comm comm, MPI_Status *status) {
    return PMPI_Recv(buffer, count, datatype, source, tag, TRANSLATE(comm), status);
}
