/* Ranks 0 and 1 exchange a message, while mmap refuses the local path's shared memory to rank 0. argv[1] is the number of
   refusals. Link with -rdynamic. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdatomic.h>
#include <sys/syscall.h>

#include "check.h"

static atomic_int remaining_refusal_count;

static int is_segment(int descriptor) {
    char path[64], target[64] = {0};
    snprintf(path, sizeof path, "/proc/self/fd/%d", descriptor);
    return readlink(path, target, sizeof target - 1) > 0 && strstr(target, "memfd:farlink-local");
}

void *mmap64(void *address, size_t length, int protection, int flags, int descriptor, off64_t offset) {
    if (descriptor >= 0 && remaining_refusal_count > 0 && is_segment(descriptor)) {
        remaining_refusal_count--;
        errno = ENOMEM;
        return (void *)-1;
    }
    return (void *)syscall(SYS_mmap, address, length, protection, flags, descriptor, offset);
}

int main(int argc, char **argv) {
    if (strcmp(argv[0], "./ocean") == 0 && atoi(getenv("OMPI_COMM_WORLD_RANK")) == 0) remaining_refusal_count = atoi(argv[1]);
    start_test(MPI_THREAD_SINGLE);
    int received = -1;
    MPI_Sendrecv(&rank, 1, MPI_INT, rank ^ 1, 0, &received, 1, MPI_INT, rank ^ 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    CHECK(received == (rank ^ 1));
    MPI_Barrier(MPI_COMM_WORLD);
    return finish_test();
}
