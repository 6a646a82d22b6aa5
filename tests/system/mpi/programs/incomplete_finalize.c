/* The first site's ranks send, and call an MPI_Finalize that the native library does not complete. The first argument
 * names the cause, and the second the number of ranks that have it. With a third, the receivers die instead. */
#include <signal.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "check.h"

#define COUNT (1 << 16)

static int fail_on_delete(MPI_Comm comm, int key, void *value, void *state) { return MPI_ERR_OTHER; }

#ifdef IMMEDIATE_EXIT
/* MPICH disconnects from its launcher after the barrier of its finalize. The delay lets rank 0 reach `_exit` first. */
int shutdown(int descriptor, int direction) {
    if (rank == 1 && descriptor == atoi(getenv("PMI_FD"))) fputs("rank 1 is delayed\n", stderr), usleep(500000);
    return syscall(SYS_shutdown, descriptor, direction);
}
#endif

int main(int argument_count, char **arguments) {
    static int values[COUNT];
    start_test(MPI_THREAD_SINGLE);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
    const char *cause = rank < atoi(arguments[2]) ? arguments[1] : "";
    int key;
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, fail_on_delete, &key, NULL);
    if (strcmp(cause, "self-callback") == 0) MPI_Comm_set_attr(MPI_COMM_SELF, key, NULL);
    if (strcmp(cause, "world-callback") == 0) MPI_Comm_set_attr(MPI_COMM_WORLD, key, NULL);
#if MPI_VERSION >= 4
    MPI_Session session;
    if (strstr(cause, "session")) MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_RETURN, &session);
#endif
    if (rank < 2) {
        for (int index = 0; index < COUNT; index++) values[index] = index;
        CHECK(MPI_Send(values, COUNT, MPI_INT, rank + 2, 0, MPI_COMM_WORLD) == MPI_SUCCESS);
        for (int peer = 2; argument_count > 3 && peer < 4; peer++) MPI_Send(NULL, 0, MPI_INT, peer, 1, MPI_COMM_WORLD);
    } else if (argument_count > 3) {
        /* The second message shows that the first send has returned. */
        for (int source = 0; source < 2; source++) MPI_Recv(NULL, 0, MPI_INT, source, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        raise(SIGKILL);
    } else {
        CHECK(MPI_Recv(values, COUNT, MPI_INT, rank - 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE) == MPI_SUCCESS);
        for (int index = 0; index < COUNT; index++) CHECK(values[index] == index);
        fprintf(stderr, "rank %d has its message\n", rank);
    }
    int code = MPI_Finalize();
#if MPI_VERSION >= 4
    if (strcmp(cause, "late-session") == 0) code |= MPI_Session_finalize(&session);
#endif
    fprintf(stderr, "rank %d %s\n", rank, code == MPI_SUCCESS ? "passed" : "has an error");
#ifdef IMMEDIATE_EXIT
    _exit(0);
#endif
    return 0;
}
