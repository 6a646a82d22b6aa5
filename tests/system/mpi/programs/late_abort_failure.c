/* Rank 1 aborts. The last rank reads its relay connection late, so it gets the failure of a collective from its site's
 * leader before the declared failure. It ignores the error, and exits with status 0. */
#include <stdatomic.h>
#include <sys/socket.h>

#include "check.h"

static atomic_int is_input_delayed;

ssize_t recv(int descriptor, void *buffer, size_t length, int flags) {
    if (is_input_delayed) usleep(500000);
    return recvfrom(descriptor, buffer, length, flags, NULL, NULL);
}

int main(void) {
    start_test(MPI_THREAD_SINGLE);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    if (rank == size - 1) {
        is_input_delayed = 1;
        close(creat("input-is-delayed", 0600));
    }
    if (rank == 1) {
        while (access("input-is-delayed", F_OK) != 0) usleep(1000);
        MPI_Abort(MPI_COMM_WORLD, 7);
    }
    MPI_Barrier(MPI_COMM_WORLD);
}
