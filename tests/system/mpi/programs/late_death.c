/* Rank 0 is killed in the last step of MPI_Finalize, which writes its process id to its lock file. Link with -rdynamic. */
#include <signal.h>
#include <sys/syscall.h>

#include "check.h"

static volatile int is_armed;

ssize_t pwrite64(int descriptor, const void *buffer, size_t length, off_t offset) {
    if (is_armed && length == sizeof(pid_t) && *(const pid_t *)buffer == getpid()) raise(SIGKILL);
    return syscall(SYS_pwrite64, descriptor, buffer, length, offset);
}

int main(void) {
    start_test(MPI_THREAD_SINGLE);
    is_armed = rank == 0;
    CHECK(MPI_Finalize() == MPI_SUCCESS);
    printf("rank %d has finalized\n", rank);
    return 0;
}
