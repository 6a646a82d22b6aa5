/* A variant of MPICH that reduces values of MPI_BYTE as values of BYTE_TYPE. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <mpi.h>

#define CALL_NEXT(function, ...) ((__typeof__(function) *)dlsym(RTLD_NEXT, #function))(__VA_ARGS__)

static MPI_Datatype replace_type(MPI_Datatype datatype) { return datatype == MPI_BYTE ? BYTE_TYPE : datatype; }

int PMPI_Get_version(int *version, int *subversion) { return CALL_NEXT(PMPI_Get_version, version, subversion); }

int PMPI_Allreduce(const void *input, void *output, int count, MPI_Datatype datatype, MPI_Op op, MPI_Comm comm) {
    return CALL_NEXT(PMPI_Allreduce, input, output, count, replace_type(datatype), op, comm);
}

int PMPI_Reduce_local(const void *input, void *output, int count, MPI_Datatype datatype, MPI_Op op) {
    return CALL_NEXT(PMPI_Reduce_local, input, output, count, replace_type(datatype), op);
}
