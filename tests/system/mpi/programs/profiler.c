/* A profiling tool. With USE_DLSYM it finds the MPI library through dlsym, and not through the profiling names. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>

#ifdef USE_DLSYM
#define NEXT(name) ((__typeof__(name) *)dlsym(RTLD_NEXT, #name))
#else
#define NEXT(name) P##name
#endif

static int init_count, size_count, size;

int MPI_Init(int *argument_count, char ***arguments) {
    init_count++;
    return NEXT(MPI_Init)(argument_count, arguments);
}

int MPI_Comm_size(MPI_Comm comm, int *output) {
    int code = NEXT(MPI_Comm_size)(comm, output);
    size_count++, size = *output;
    return code;
}

int MPI_Finalize(void) {
    printf("the tool saw %d MPI_Init and %d MPI_Comm_size of %d\n", init_count, size_count, size);
    return NEXT(MPI_Finalize)();
}
