/* MPI_Abort while each site's mpiexec is stopped. It resumes argv[1] milliseconds after the end of the site's first rank. */
#include "check.h"
#include <signal.h>

static pid_t find_parent(pid_t pid) {
    char path[32];
    sprintf(path, "/proc/%d/stat", pid);
    FILE *file = fopen(path, "r");
    CHECK(file && fscanf(file, "%*d %*s %*c %d", &pid) == 1);
    fclose(file);
    return pid;
}

static void stall_launcher(int delay_ms) {
    /* The ancestors are `farlink exec`, Hydra's proxy and mpiexec. */
    pid_t launcher = find_parent(find_parent(getppid()));
    int descriptors[2];
    CHECK(pipe(descriptors) == 0);
    pid_t child = fork();
    if (child == 0) {
        setsid();
        /* The proxy waits for every process that has the rank's output. */
        dup2(descriptors[0], 0);
        closefrom(1);
        while (read(0, &(char){0}, 1) != 0) continue;
        usleep(delay_ms * 1000);
        _exit(kill(launcher, SIGCONT));
    }
    while (getsid(child) != child) usleep(1000);
    CHECK(kill(launcher, SIGSTOP) == 0);
}

int main(int count, char **arguments) {
    start_test(MPI_THREAD_SINGLE);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank % (size / 2) == 0) stall_launcher(atoi(arguments[1]));
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) MPI_Abort(MPI_COMM_WORLD, 7);
    pause();
}
