/* Fails in the way that the first argument names. */
#include <signal.h>

#include "check.h"

static MPI_Comm site;

static void handle_signal(int signal_number) {
    /* Longer than any delay of an abort without a grace period. */
    sleep(2);
    write_checkpoint();
}

/* Exchanges messages across sites until that fails, and returns the error code. */
static int exchange_until_failure(void) {
    int peer = (rank + size / 2) % size, value = rank, code;
    do code = MPI_Sendrecv_replace(&value, 1, MPI_INT, peer, 0, peer, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    while (code == MPI_SUCCESS);
    return code;
}

static void survive_cut(void) {
    int value = rank, total;
    MPI_Request requests[2];
    MPI_Status statuses[2];
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Irecv(&total, 1, MPI_INT, rank ^ 1, 1, MPI_COMM_WORLD, &requests[0]);
    MPI_Irecv(NULL, 0, MPI_INT, MPI_ANY_SOURCE, 2, MPI_COMM_WORLD, &requests[1]);
    CHECK(has_error_text(exchange_until_failure(), "failure_timeout"));
    /* The local receive has no sender yet, and must not keep the wait from reporting the wildcard's failure. */
    CHECK(get_error_class(MPI_Waitall(2, requests, statuses)) == MPI_ERR_IN_STATUS);
    CHECK(statuses[0].MPI_ERROR == MPI_ERR_PENDING && has_error_text(statuses[1].MPI_ERROR, "failure_timeout"));
    MPI_Barrier(site);
    CHECK(MPI_Send(&value, 1, MPI_INT, rank ^ 1, 1, MPI_COMM_WORLD) == MPI_SUCCESS);
    CHECK(MPI_Wait(&requests[0], MPI_STATUS_IGNORE) == MPI_SUCCESS && total == (rank ^ 1));
    CHECK(MPI_Barrier(MPI_COMM_WORLD) != MPI_SUCCESS);
    write_checkpoint();
    CHECK(has_error_text(MPI_Finalize(), "failure_timeout"));
    exit(0);
}

static void create_file(const char *name) { close(open(name, O_CREAT | O_WRONLY, 0600)); }

static void stop_process(int signal_number) { raise(SIGSTOP); }

/* The first site loses a rank, by a kill, a pause or a cut, and waits for it in the native library. The second one finalizes. */
static void lose_site_rank(const char *fault, const char *handler) {
    if (strcmp(handler, "signal") == 0) signal(SIGUSR1, handle_signal);
    /* After a kill, the error handler decides when the site ends. */
    int is_fatal = strcmp(fault, "kill") == 0 && strcmp(handler, "return") != 0 && strcmp(handler, "checkpoint") != 0;
    if (rank >= size / 2 || !is_fatal) MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank >= size / 2) {
        if (strcmp(handler, "receive") == 0)
            CHECK(MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE) != MPI_SUCCESS);
        if (strcmp(handler, "finalize") == 0) sleep(10);
        create_file("error");
        CHECK(MPI_Finalize() != MPI_SUCCESS);
        write_checkpoint();
        exit(0);
    }
    if (rank == 1) sleep(1), create_file("fault");
    if (rank == 1 && strcmp(fault, "kill") == 0) raise(SIGKILL);
    if (rank == 1 && strcmp(fault, "pause") == 0) signal(SIGALRM, stop_process), alarm(1);
    if (strcmp(handler, "finalize") == 0) MPI_Finalize(), exit(0);
    if (strcmp(handler, "checkpoint") == 0) {
        /* The rank computes, then gets its error, and takes longer than any fixed delay of a site's end. */
        sleep(4);
        CHECK(MPI_Barrier(MPI_COMM_WORLD) != MPI_SUCCESS);
        sleep(6);
        write_checkpoint();
        _exit(0);
    }
    for (;;) MPI_Barrier(site);
}

int main(int argument_count, char **arguments) {
    const char *mode = arguments[1];
    start_test(MPI_THREAD_SINGLE);
    if (strcmp(mode, "exit") == 0 && rank < size / 2) _exit(3);
    MPI_Comm_split(MPI_COMM_WORLD, rank < size / 2, 0, &site);
    if (strcmp(mode, "abort") == 0 && rank == 1) write_checkpoint(), MPI_Abort(site, atoi(arguments[2]));
    /* The other site waits for the aborting rank, or else is outside MPI or blocked in the native library. */
    if (strcmp(mode, "abort") == 0 && rank >= size / 2 && strcmp(arguments[3], "receive") == 0)
        MPI_Recv(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (strcmp(mode, "abort") == 0 && rank == size - 1) pause();
    if (strcmp(mode, "abort") == 0) MPI_Barrier(site);
    if (strcmp(mode, "native-error") == 0 && rank == 1) MPI_Send(NULL, 0, MPI_INT, size, 0, site);
    if (strcmp(mode, "refusal") == 0) MPI_Win_create(&rank, 1, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &(MPI_Win){0});
    if (strcmp(mode, "connection") == 0) {
        MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
        MPI_Comm_connect("port", MPI_INFO_NULL, 0, MPI_COMM_WORLD, &(MPI_Comm){0});
    }
    if (strcmp(mode, "pause") == 0 && rank == 2) raise(SIGSTOP);
    if (strcmp(mode, "pause") == 0) MPI_Recv(NULL, 0, MPI_INT, 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (strcmp(mode, "lose") == 0) lose_site_rank(arguments[2], arguments[3]);
    if (strcmp(mode, "survive") == 0) survive_cut();
    if (strcmp(mode, "finalize") == 0 && rank == size - 1) sleep(1), raise(SIGKILL);
    if (strcmp(mode, "finalize") == 0) return MPI_Finalize(), 0;
    if (strcmp(mode, "signal") == 0) signal(SIGUSR1, handle_signal);
    return exchange_until_failure();
}
