/* The second site dies, and rank 0 finalizes after its error. The argument says how rank 1 then waits for it, or
 * what both do instead. */
#include <pthread.h>
#include <signal.h>

#include "check.h"

#define IS_MODE(name) (strcmp(arguments[1], name) == 0)

/* This name of the C library bypasses the preloaded library, as a plugin with RTLD_DEEPBIND does. */
extern int __sigaction(int, const struct sigaction *, struct sigaction *);

static MPI_Comm site, duplicate;

/* It takes longer than the test's checkpoint_timeout, and than the 5 s after which a deadlock ends the site. */
static void work_slowly(void) { sleep(7); }

static void save_on_signal(int signal_number) { work_slowly(), write_checkpoint(), _exit(1); }

static void report_wait(int signal_number) {
    static const char line[] = "the wait has outlasted checkpoint_timeout\n";
    _exit(write(STDOUT_FILENO, line, sizeof line - 1) < 0 ? 1 : signal_number);
}

static void ignore_error(MPI_Comm *comm, int *code, ...) {}

static void *receive_from_first_rank(void *unused) { return MPI_Recv(NULL, 0, MPI_INT, 0, 0, site, MPI_STATUS_IGNORE), NULL; }

int main(int argument_count, char **arguments) {
    start_test(IS_MODE("threads") ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_split(MPI_COMM_WORLD, rank / 2, 0, &site);
    MPI_Comm_dup(site, &duplicate);
    MPI_Win window;
    if (strstr(arguments[1], "window") || IS_MODE("polled-writes") || IS_MODE("polled-puts"))
        MPI_Win_allocate(64, 1, MPI_INFO_NULL, site, &(void *){0}, &window);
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
        MPI_Request request;
        MPI_Irecv(NULL, 0, MPI_INT, 1 - rank, 1, site, &request);
        for (int flag = 0; !flag; usleep(1000)) rank == 0 ? MPI_Iprobe(1, 0, site, &flag, MPI_STATUS_IGNORE) : MPI_Test(&request, &flag, MPI_STATUS_IGNORE);
        CHECK(0);
    }
    if (IS_MODE("mutual-handler")) {
        MPI_Errhandler handler;
        MPI_Comm_create_errhandler(ignore_error, &handler), MPI_Comm_set_errhandler(site, handler);
        MPI_Recv(NULL, 0, MPI_INT, 1 - rank, 0, site, MPI_STATUS_IGNORE), CHECK(0);
    }
    if (IS_MODE("mismatch")) rank == 0 ? MPI_Barrier(site) : MPI_Bcast(&(int){0}, 1, MPI_INT, 0, duplicate), CHECK(0);
    if (IS_MODE("file")) {
        MPI_File file;
        CHECK(MPI_File_open(site, "shared-checkpoint", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file) == MPI_SUCCESS);
        signal(SIGALRM, report_wait), alarm(15);
        rank == 0 ? MPI_File_close(&file) : MPI_Recv(NULL, 0, MPI_INT, 0, 0, site, MPI_STATUS_IGNORE), CHECK(0);
    }
    if (IS_MODE("polled-transfers") || IS_MODE("work-between-polls")) {
        /* Rank 1 polls throughout, and rank 0 makes no blocking call. */
        MPI_Request request;
        int flag = 0;
        for (int step = 0; rank == 0 && IS_MODE("polled-transfers") && step < 80; step++, usleep(100000))
            for (MPI_Isend(NULL, 0, MPI_INT, 1, 1, site, &request); request != MPI_REQUEST_NULL;) MPI_Test(&request, &flag, MPI_STATUS_IGNORE);
        for (int step = 0; rank == 0 && IS_MODE("work-between-polls") && step < 2; step++)
            MPI_Iprobe(1, 0, site, &flag, MPI_STATUS_IGNORE), work_slowly();
        if (rank == 0) write_checkpoint(), MPI_Send(NULL, 0, MPI_INT, 1, 0, site);
        while (rank == 1 && !flag) usleep(1000), MPI_Iprobe(0, 0, site, &flag, MPI_STATUS_IGNORE);
        return MPI_Finalize(), 0;
    }
    if (IS_MODE("late-finalize-poll")) {
        /* Rank 1 has polled for a checkpoint_timeout of 15 s when rank 0 finalizes, and then needs more than failure_timeout. */
        for (int step = 0, flag; step < (rank == 0 ? 160 : 250); step++, usleep(100000))
            if (rank == 1) MPI_Iprobe(0, 0, site, &flag, MPI_STATUS_IGNORE);
        return write_checkpoint(), MPI_Finalize(), 0;
    }
    if (IS_MODE("polled-writes") || IS_MODE("polled-puts")) {
        MPI_File file;
        CHECK(MPI_File_open(site, "shared-checkpoint", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file) == MPI_SUCCESS);
        for (int step = 0, flag; step < 80; step++, usleep(100000)) {
            if (IS_MODE("polled-writes")) CHECK(MPI_File_write_at(file, 2 * step + rank, "x", 1, MPI_CHAR, MPI_STATUS_IGNORE) == MPI_SUCCESS);
            else MPI_Win_lock(MPI_LOCK_SHARED, 1 - rank, 0, window), MPI_Put(&step, 1, MPI_INT, 1 - rank, 0, 1, MPI_INT, window), MPI_Win_unlock(1 - rank, window);
            MPI_Iprobe(1 - rank, 0, site, &flag, MPI_STATUS_IGNORE);
        }
        return MPI_File_close(&file), MPI_Win_free(&window), write_checkpoint(), MPI_Barrier(site), MPI_Finalize(), 0;
    }
    if (IS_MODE("polled-window-requests")) {
        MPI_Request window_request;
        MPI_Win_lock_all(0, window);
        for (int step = 0, result; step < 80; step++, usleep(100000)) {
            if (step % 4 == 0) MPI_Rput(&step, 1, MPI_INT, 1 - rank, 0, 1, MPI_INT, window, &window_request);
            if (step % 4 == 1) MPI_Rget(&result, 1, MPI_INT, 1 - rank, 8, 1, MPI_INT, window, &window_request);
            if (step % 4 == 2) MPI_Raccumulate(&step, 1, MPI_INT, 1 - rank, 12, 1, MPI_INT, MPI_REPLACE, window, &window_request);
            if (step % 4 == 3) MPI_Rget_accumulate(&step, 1, MPI_INT, &result, 1, MPI_INT, 1 - rank, 12, 1, MPI_INT, MPI_REPLACE, window, &window_request);
            for (int flag = 0; !flag;) CHECK(MPI_Test(&window_request, &flag, MPI_STATUS_IGNORE) == MPI_SUCCESS);
            CHECK(step % 4 != 3 || result == step - 1);
        }
        return MPI_Win_unlock_all(window), MPI_Win_free(&window), write_checkpoint(), MPI_Barrier(site), MPI_Finalize(), 0;
    }
    if (strncmp(arguments[1], "native-", 7) == 0) {
        /* Rank 1 omits the call that matches that of rank 0. */
        MPI_Group group;
        if (rank == 1) receive_from_first_rank(NULL), CHECK(0);
        if (strstr(arguments[1], "window")) MPI_Comm_group(site, &group), MPI_Group_incl(group, 1, (int[]){1}, &group), MPI_Win_post(group, 0, window);
        if (IS_MODE("native-window-wait")) MPI_Win_wait(window);
        for (int flag = 0; IS_MODE("native-window-test") && !flag; usleep(1000)) MPI_Win_test(window, &flag);
        if (IS_MODE("native-disconnect")) MPI_Comm_disconnect(&duplicate);
        if (IS_MODE("native-detach")) {
            MPI_Buffer_attach(malloc(1 << 23), 1 << 23), MPI_Bsend(calloc(1, 1 << 22), 1 << 22, MPI_CHAR, 1, 0, duplicate);
            MPI_Buffer_detach(&(void *){0}, &(int){0});
        }
        CHECK(0);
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
