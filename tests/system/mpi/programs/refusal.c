/* Ignores the codes of refused calls, as libraries do. */
#include "check.h"

int main(void) {
    MPI_Win window;
    MPI_File file;
    start_test(MPI_THREAD_SINGLE);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    for (int repetition = 0; repetition < 3; repetition++) {
        MPI_Win_create(&rank, 1, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
        MPI_File_open(MPI_COMM_WORLD, "unused", MPI_MODE_RDONLY, MPI_INFO_NULL, &file);
    }
    return finish_test();
}
