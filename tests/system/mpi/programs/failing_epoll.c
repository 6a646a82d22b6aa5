/* Ranks 0 and 1 exchange a message, while epoll_ctl of rank 0 lacks memory twice in the local path's thread. With argv[1]
   "socket", that is for a socket whose registration has been deleted. With "epoll", it is for an epoll descriptor.
   Link with -rdynamic. */
#define _GNU_SOURCE
#include <errno.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include "check.h"

static const char *refused_kind;
static int remaining_refusal_count;
static char is_deleted[4096];

static int is_refused(int descriptor) {
    char path[64], target[64] = {0};
    snprintf(path, sizeof path, "/proc/self/fd/%d", descriptor);
    if (readlink(path, target, sizeof target - 1) < 0) return 0;
    if (strcmp(refused_kind, "epoll") == 0) return strstr(target, "eventpoll") != NULL;
    return is_deleted[descriptor] && strstr(target, "socket") != NULL;
}

int epoll_ctl(int epoll_descriptor, int operation, int descriptor, struct epoll_event *event) {
    char thread_name[16] = {0};
    prctl(PR_GET_NAME, thread_name);
    if (strcmp(thread_name, "farlink-local") == 0 && remaining_refusal_count > 0 && descriptor < (int)sizeof is_deleted) {
        int has_failed = operation == EPOLL_CTL_ADD && is_refused(descriptor);
        is_deleted[descriptor] = operation == EPOLL_CTL_DEL;
        if (has_failed) {
            remaining_refusal_count--;
            fprintf(stderr, "epoll_ctl fails\n");
            errno = ENOMEM;
            return -1;
        }
    }
    return syscall(SYS_epoll_ctl, epoll_descriptor, operation, descriptor, event);
}

int main(int argc, char **argv) {
    refused_kind = argv[1];
    if (strcmp(argv[0], "./ocean") == 0 && atoi(getenv("OMPI_COMM_WORLD_RANK")) == 0) remaining_refusal_count = 2;
    start_test(MPI_THREAD_SINGLE);
    int received = -1;
    MPI_Sendrecv(&rank, 1, MPI_INT, rank ^ 1, 0, &received, 1, MPI_INT, rank ^ 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    CHECK(received == (rank ^ 1));
    MPI_Barrier(MPI_COMM_WORLD);
    return finish_test();
}
