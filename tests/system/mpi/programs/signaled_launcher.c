/* Rank 0 sends SIGTERM to its own mpiexec, which forwards it to the first site. With the argument "default", it ends them. With
 * "exit", they handle it and exit with 3. With "finalize", they finalize first, and only rank 1 exits with 3, after rank 0.
 * With "kill", they handle it, and later kill their own `farlink exec`. */
#include <signal.h>

#include "check.h"

#define IS_MODE(name) (strcmp(arguments[1], name) == 0)

static volatile sig_atomic_t has_signal;

static void record_signal(int signal_number) { has_signal = 1; }

static pid_t get_parent(pid_t pid) {
    char path[64];
    sprintf(path, "/proc/%d/stat", pid);
    FILE *file = fopen(path, "r");
    CHECK(file != NULL && fscanf(file, "%*d %*s %*c %d", &pid) == 1);
    fclose(file);
    return pid;
}

int main(int argument_count, char **arguments) {
    MPI_Init(NULL, NULL), MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size);
    int is_signaled = rank < size / 2;
    if (!IS_MODE("default")) signal(SIGTERM, record_signal);
    MPI_Barrier(MPI_COMM_WORLD);
    /* The session's leader is the child of the proxy, whose parent is mpiexec. */
    if (rank == 0) kill(get_parent(get_parent(getsid(0))), SIGTERM);
    while (is_signaled && !has_signal) usleep(1000);
    if (is_signaled && IS_MODE("exit")) return 3;
    if (is_signaled && IS_MODE("kill")) sleep(2), kill(getppid(), SIGKILL), pause();
    MPI_Finalize();
    if (rank == 1) usleep(300000);
    return rank == 1 ? 3 : 0;
}
