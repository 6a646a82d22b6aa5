/* Asks whether MPI accepts device memory. With LIBRARY it is a wrapper that makes MPICH claim so. */
#include "check.h"

#ifdef LIBRARY
int PMPI_Get_version(int *version, int *subversion) { return *version = MPI_VERSION, *subversion = MPI_SUBVERSION, 0; }

int PMPIX_Query_cuda_support(void) { return 1; }

int MPIX_Query_cuda_support(void) { return 1; }

int PMPIX_GPU_query_support(int kind, int *flag) { return *flag = 1, 0; }

int PMPI_Comm_get_info(MPI_Comm comm, MPI_Info *info) {
    MPI_Info_create(info);
    return MPI_Info_set(*info, "mpi_memory_alloc_kinds", "mpi,cuda:device,system");
}
#else
static int has_memory_kinds(MPI_Comm comm, const char *expected) {
    char kinds[64];
    int flag;
    MPI_Info info;
    MPI_Comm_get_info(comm, &info);
    MPI_Info_get(info, "mpi_memory_alloc_kinds", sizeof kinds - 1, kinds, &flag);
    return flag && strcmp(kinds, expected) == 0;
}

int main(void) {
    int flag;
    start_test(MPI_THREAD_SINGLE);
    CHECK(MPIX_Query_cuda_support() == 0);
    CHECK(MPIX_GPU_query_support(MPIX_GPU_SUPPORT_CUDA, &flag) == MPI_SUCCESS && !flag);
    CHECK(has_memory_kinds(MPI_COMM_WORLD, "mpi,system") && has_memory_kinds(MPI_COMM_SELF, "mpi,cuda:device,system"));
    return finish_test();
}
#endif
