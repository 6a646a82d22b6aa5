/* The second site dies, and rank 0 finalizes after its error. The argument says how rank 1 then waits for it, or
 * what both do instead. */
#include <pthread.h>
#include <signal.h>

#include "check.h"

#define IS_MODE(name) (strcmp(arguments[1], name) == 0)

/* This name of the C library bypasses the preloaded library, as a plugin with RTLD_DEEPBIND does. */
extern int __sigaction(int, const struct sigaction *, struct sigaction *);

static MPI_Comm site;

/* It takes longer than the test's checkpoint_timeout, and than the 5 s after which a deadlock ends the site. */
static void work_slowly(void) { sleep(7); }

static void save_on_signal(int signal_number) { work_slowly(), write_checkpoint(), _exit(1); }

static void ignore_error(MPI_Comm *comm, int *code, ...) {}

static void *receive_from_first_rank(void *unused) { return MPI_Recv(NULL, 0, MPI_INT, 0, 0, site, MPI_STATUS_IGNORE), NULL; }

int main(int argument_count, char **arguments) {
    start_test(IS_MODE("threads") ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_split(MPI_COMM_WORLD, rank / 2, 0, &site);
    if (rank != 3) MPI_Send(NULL, 0, MPI_INT, 3, 1, MPI_COMM_WORLD);
    for (int source = 0; rank == 3 && source < 3; source++) MPI_Recv(NULL, 0, MPI_INT, source, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    while (rank == 2 && access("ocean.exited", F_OK) != 0) usleep(100000);
    if (rank >= 2) _exit(1);
    CHECK(MPI_Recv(NULL, 0, MPI_INT, 3, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE) != MPI_SUCCESS);

    if (IS_MODE("late-finalize")) {
        if (rank == 0) work_slowly(), write_checkpoint();
        MPI_Barrier(site);
        return MPI_Finalize(), 0;
    }
    if (IS_MODE("open-rank")) MPI_Recv(NULL, 0, MPI_INT, 1 - rank, 0, site, MPI_STATUS_IGNORE), CHECK(0);
    if (IS_MODE("mutual-poll")) {
        int flag;
        for (double end_time = MPI_Wtime() + 10; MPI_Wtime() < end_time; usleep(1000)) MPI_Iprobe(1 - rank, 0, site, &flag, MPI_STATUS_IGNORE);
        write_checkpoint(), MPI_Barrier(site);
        return MPI_Finalize(), 0;
    }
    if (rank == 0) return MPI_Finalize(), 0;
    for (int flag; IS_MODE("poll"); usleep(1000)) MPI_Iprobe(0, 0, site, &flag, MPI_STATUS_IGNORE);
    if (IS_MODE("error-handler")) {
        MPI_Errhandler handler;
        MPI_Comm_create_errhandler(ignore_error, &handler);
        MPI_Comm_set_errhandler(site, handler);
    }
    if (IS_MODE("unused-signals")) {
        sigset_t signals;
        sigemptyset(&signals), sigaddset(&signals, SIGUSR2), sigprocmask(SIG_BLOCK, &signals, NULL);
        sigaction(SIGUSR1, &(struct sigaction){.sa_handler = save_on_signal, .sa_flags = SA_NODEFER}, NULL);
    }
    if (IS_MODE("unwrapped-signal")) __sigaction(SIGALRM, &(struct sigaction){.sa_handler = save_on_signal}, NULL), alarm(1);
    if (IS_MODE("threads")) {
        pthread_t threads[2];
        for (int index = 0; index < 2; index++) pthread_create(&threads[index], NULL, receive_from_first_rank, NULL);
        pthread_join(threads[0], NULL);
    }
    receive_from_first_rank(NULL);
    CHECK(0);
}
