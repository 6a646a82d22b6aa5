/* Accepts any rank count. With an argument, it starts the tool interface first. */
#include <mpi.h>
#include <stdio.h>

int main(int argument_count, char **arguments) {
    int size, provided, flag, *number;
    if (argument_count > 1 && MPI_T_init_thread(MPI_THREAD_SINGLE, &provided) != MPI_SUCCESS) return 1;
    MPI_Init(NULL, NULL);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_APPNUM, &number, &flag);
    printf("initialized with %d ranks as program %d\n", size, flag ? *number : -1);
    return MPI_Finalize();
}
