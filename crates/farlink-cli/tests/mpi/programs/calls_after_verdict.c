/* The second site dies. Ranks 0 and 1 then make the calls that the argument selects, duplicate their site's communicator,
 * as MPI_File_open does, and write a checkpoint. */
#include "check.h"
#include <signal.h>

#define IS_MODE(name) (strcmp(arguments[1], name) == 0)

static void report_blocked_call(int signal_number) {
    static const char line[] = "MPI_Comm_dup blocks\n";
    _exit(write(STDOUT_FILENO, line, sizeof line - 1) < 0 ? 1 : signal_number);
}

int main(int argument_count, char **arguments) {
    MPI_Comm parent, site, duplicate, site_duplicate;
    MPI_Request request;
    int value = 0;
    start_test(MPI_THREAD_SINGLE);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_dup(MPI_COMM_WORLD, &parent);
    MPI_Comm_split(MPI_COMM_WORLD, rank / 2, 0, &site);
    int starts_early = IS_MODE("early-duplication") && rank == 0;
    if (starts_early) CHECK(MPI_Comm_idup(parent, &duplicate, &request) == MPI_SUCCESS);
    if (rank != 3) MPI_Send(NULL, 0, MPI_INT, 3, 1, MPI_COMM_WORLD);
    for (int source = 0; rank == 3 && source < 3; source++) MPI_Recv(NULL, 0, MPI_INT, source, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    while (rank == 2) pause();
    if (rank == 3) _exit(1);
    CHECK(MPI_Recv(NULL, 0, MPI_INT, 3, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE) != MPI_SUCCESS);

    if (IS_MODE("disconnect")) {
        if (rank == 0) {
            MPI_Irecv(&value, 1, MPI_INT, 1, 0, parent, &request);
            MPI_Request_free(&request);
            CHECK(MPI_Comm_disconnect(&parent) != MPI_SUCCESS);
        }
        /* The freed receive is still active. */
        MPI_Barrier(site);
        if (rank == 1) CHECK(MPI_Ssend(&rank, 1, MPI_INT, 0, 0, parent) == MPI_SUCCESS && MPI_Send(NULL, 0, MPI_INT, 0, 1, parent) == MPI_SUCCESS);
        if (rank == 0) CHECK(MPI_Recv(NULL, 0, MPI_INT, 1, 1, parent, MPI_STATUS_IGNORE) == MPI_SUCCESS && value == 1);
    } else if (IS_MODE("omitted-blocking")) {
        if (rank == 0) CHECK(MPI_Comm_dup(parent, &duplicate) != MPI_SUCCESS);
    } else if (!IS_MODE("omitted-non-blocking") || rank == 0) {
        /* One rank calls at a time, so the native duplication is pending when rank 0 frees a communicator. */
        if (rank == 1) MPI_Barrier(site);
        int code = starts_early ? MPI_SUCCESS : MPI_Comm_idup(parent, &duplicate, &request);
        CHECK(code != MPI_SUCCESS || MPI_Wait(&request, MPI_STATUS_IGNORE) != MPI_SUCCESS);
        if (IS_MODE("free-parent")) CHECK(MPI_Comm_free(&parent) == MPI_SUCCESS);
        if (IS_MODE("free-duplicate")) CHECK(MPI_Comm_free(&duplicate) == MPI_SUCCESS);
        if (rank == 0 && !IS_MODE("omitted-non-blocking")) MPI_Barrier(site);
    }
    for (int step = 0; step < 100; step++) MPI_Barrier(site);
    signal(SIGALRM, report_blocked_call);
    alarm(IS_MODE("omitted-non-blocking") ? 5 : 0);
    CHECK(MPI_Comm_dup(site, &site_duplicate) == MPI_SUCCESS);
    write_checkpoint();
    MPI_Barrier(site);
    return MPI_Finalize() != MPI_SUCCESS;
}
