/* Rank 1 forks a child that executes no program, and is killed. Rank 0 waits for it on the local path. */
#define _GNU_SOURCE
#include <signal.h>

#include "check.h"

static void exchange_messages(void) {
    MPI_Sendrecv(NULL, 0, MPI_INT, rank ^ 1, 0, NULL, 0, MPI_INT, rank ^ 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Barrier(MPI_COMM_WORLD);
}

/* It leaves the rank's process group and output, so that the launcher neither ends nor awaits it. */
static void run_child(void) {
    setsid();
    for (int descriptor = 0; descriptor < 3; descriptor++) close(descriptor);
    close(open("child", O_CREAT | O_WRONLY, 0600));
    sleep(90);
    _exit(0);
}

int main(void) {
    start_test(MPI_THREAD_SINGLE);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    exchange_messages();
#ifdef WITHOUT_FORK_HANDLERS
    pid_t child = rank == 1 ? _Fork() : 1;
#else
    pid_t child = rank == 1 ? fork() : 1;
#endif
    CHECK(child >= 0);
    if (child == 0) run_child();
    while (access("child", F_OK) != 0) usleep(10000);
    /* The parent's sockets still work. */
    exchange_messages();
    if (rank == 1) MPI_Send(&child, sizeof child, MPI_BYTE, 0, 1, MPI_COMM_WORLD);
    if (rank == 0) MPI_Recv(&child, sizeof child, MPI_BYTE, 1, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) sleep(1), raise(SIGKILL);
    double start_time = MPI_Wtime();
    int code = MPI_Recv(NULL, 0, MPI_INT, 1, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (rank == 0 && has_error_text(code, "ended without finalizing") && child > 1 && kill(child, SIGKILL) == 0)
        fputs("the death is known while the child lives\n", stderr);
#ifdef WITHOUT_FORK_HANDLERS
    if (rank == 0 && code != MPI_SUCCESS) fprintf(stderr, "the receive failed after %.0f s\n", MPI_Wtime() - start_time);
#endif
    _exit(1);
}
