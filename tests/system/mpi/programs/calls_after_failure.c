/* The second site dies. Ranks 0 and 1 then make the calls that the argument selects, duplicate their site's communicator,
 * as MPI_File_open does, and write a checkpoint. A second argument limits the time of that duplication. */
#include "check.h"
#include <signal.h>

#define IS_MODE(name) (strcmp(arguments[1], name) == 0)

static void exit_with_line(const char *line, int status) { _exit(write(STDOUT_FILENO, line, strlen(line)) < 0 ? 1 : status); }

static void report_blocked_call(int signal_number) { exit_with_line("MPI_Comm_dup blocks\n", signal_number); }

static int delete_count;

static int count_deletion(MPI_Comm comm, int key, void *value, void *state) { return delete_count++, MPI_SUCCESS; }

static void count_deletions(MPI_Comm comm) {
    int key;
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, count_deletion, &key, NULL);
    MPI_Comm_set_attr(comm, key, NULL);
}

static char field[8 << 20];

/* Rank 0 has freed a receive that has failed. Its freed send to rank 1 must end before the disconnect returns. */
static void reuse_buffer_after_disconnect(MPI_Comm parent) {
    MPI_Request request;
    if (rank == 0) {
        memset(field, 7, sizeof field);
        MPI_Isend(field, sizeof field, MPI_CHAR, 1, 0, parent, &request);
        MPI_Request_free(&request);
        CHECK(MPI_Comm_disconnect(&parent) != MPI_SUCCESS);
        memset(field, 0, sizeof field);
    } else {
        sleep(2);
        CHECK(MPI_Recv(field, sizeof field, MPI_CHAR, 0, 0, parent, MPI_STATUS_IGNORE) == MPI_SUCCESS);
        for (size_t index = 0; index < sizeof field; index++) CHECK(field[index] == 7);
    }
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
    if (IS_MODE("reuse") && rank == 0) MPI_Irecv(&value, 1, MPI_INT, 3, 0, parent, &request), MPI_Request_free(&request);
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
    } else if (IS_MODE("late-sender")) {
        value = rank * 7;
        if (rank == 0) MPI_Irecv(&value, 1, MPI_INT, 1, 0, parent, &request), MPI_Request_free(&request);
        if (rank == 1) usleep(500000), CHECK(MPI_Send(&value, 1, MPI_INT, 0, 0, parent) == MPI_SUCCESS);
        CHECK(MPI_Comm_disconnect(&parent) != MPI_SUCCESS && value == 7);
    } else if (IS_MODE("reuse")) {
        reuse_buffer_after_disconnect(parent);
    } else if (IS_MODE("several-non-blocking")) {
        /* Rank 0 makes all its calls before the first of rank 1, whose native duplications advance between its calls. */
        for (int call_index = 0; call_index < 10; call_index++) {
            if (rank == call_index / 5) {
                int code = MPI_Comm_idup(parent, &duplicate, &request);
                CHECK(code != MPI_SUCCESS || MPI_Wait(&request, MPI_STATUS_IGNORE) != MPI_SUCCESS);
            }
            for (int step = 0; step < 100; step++) MPI_Barrier(site);
        }
    } else if (IS_MODE("omitted-blocking")) {
        if (rank == 0) CHECK(MPI_Comm_dup(parent, &duplicate) != MPI_SUCCESS);
    } else if (!IS_MODE("omitted-non-blocking") || rank == 0) {
        /* One rank calls at a time, so the native duplication is pending when rank 0 frees a communicator. */
        if (rank == 1) MPI_Barrier(site);
        int code = starts_early ? MPI_SUCCESS : MPI_Comm_idup(parent, &duplicate, &request);
        CHECK(code != MPI_SUCCESS || MPI_Wait(&request, MPI_STATUS_IGNORE) != MPI_SUCCESS);
        if (IS_MODE("free-unrelated")) count_deletions(parent);
        if (IS_MODE("free-parent") || IS_MODE("free-unrelated")) CHECK(MPI_Comm_free(&parent) == MPI_SUCCESS);
        if (IS_MODE("free-duplicate")) CHECK(MPI_Comm_free(&duplicate) == MPI_SUCCESS);
        if (IS_MODE("disconnect-duplicate")) CHECK(MPI_Comm_disconnect(&duplicate) == MPI_SUCCESS && duplicate == MPI_COMM_NULL);
        if (rank == 0 && !IS_MODE("omitted-non-blocking")) MPI_Barrier(site);
    }
    for (int step = 0; step < 100; step++) MPI_Barrier(site);
    if (IS_MODE("free-unrelated")) {
        for (int step = 0; step < 200; step++) usleep(5000), MPI_Barrier(site);
        if (rank == 0 && delete_count == 0) {
            MPI_Comm_dup(MPI_COMM_SELF, &site_duplicate), MPI_Comm_free(&site_duplicate);
            if (delete_count == 1) puts("an unrelated free runs the delete callback"), fflush(stdout);
        }
    }
    if (IS_MODE("disconnect-later")) {
        /* The native duplication ends during these barriers, and rank 1 omits the call. */
        for (int step = 0; step < 200; step++) usleep(5000), MPI_Barrier(site);
        if (rank == 0) CHECK(MPI_Comm_disconnect(&duplicate) == MPI_SUCCESS && duplicate == MPI_COMM_NULL);
    }
    if (IS_MODE("free-later")) {
        count_deletions(parent);
        /* The native duplication ends during these barriers. */
        for (int step = 0; step < 200; step++) usleep(5000), MPI_Barrier(site);
        CHECK(MPI_Comm_free(&parent) == MPI_SUCCESS && delete_count == 1);
    }
    if (argument_count > 2) signal(SIGALRM, report_blocked_call), alarm(5);
    CHECK(MPI_Comm_dup(site, &site_duplicate) == MPI_SUCCESS);
    write_checkpoint();
    MPI_Barrier(site);
    return MPI_Finalize() != MPI_SUCCESS;
}
