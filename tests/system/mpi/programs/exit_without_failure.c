/* Rank 1 aborts. The last rank no longer reads its relay connections, so it gets only the failure of a collective from
 * its site's leader. It then exits with status 3. */
#include <errno.h>
#include <signal.h>
#include <stdatomic.h>
#include <sys/socket.h>

#include "check.h"

static atomic_int is_input_blocked;

ssize_t recv(int descriptor, void *buffer, size_t length, int flags) {
    int domain = AF_UNIX;
    if (is_input_blocked) getsockopt(descriptor, SOL_SOCKET, SO_DOMAIN, &domain, &(socklen_t){sizeof domain});
    if (domain == AF_UNIX) return recvfrom(descriptor, buffer, length, flags, NULL, NULL);
    errno = EAGAIN;
    return -1;
}

int main(void) {
    start_test(MPI_THREAD_SINGLE);
    signal(SIGUSR1, SIG_IGN);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) {
        while (access("checkpoint-0", F_OK) || access("checkpoint-2", F_OK) || access("checkpoint-3", F_OK)) usleep(1000);
        MPI_Abort(MPI_COMM_WORLD, 7);
    }
    MPI_Request request;
    MPI_Ibarrier(MPI_COMM_WORLD, &request);
    is_input_blocked = rank == size - 1;
    write_checkpoint();
    return MPI_Wait(&request, MPI_STATUS_IGNORE) != MPI_SUCCESS && is_input_blocked ? 3 : 0;
}
