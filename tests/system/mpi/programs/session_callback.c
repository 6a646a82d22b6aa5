/* A delete callback of MPI_COMM_SELF makes a call across sites, and a session outlasts MPI_Finalize. */
#include "check.h"

static int enter_barrier(MPI_Comm comm, int key, void *value, void *state) {
    printf("the callback %s\n", MPI_Barrier(MPI_COMM_WORLD) == MPI_SUCCESS ? "has succeeded" : "has failed"), fflush(stdout);
    return MPI_SUCCESS;
}

int main(void) {
    int key;
    MPI_Session session;
    start_test(MPI_THREAD_SINGLE);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_RETURN, &session);
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, enter_barrier, &key, NULL), MPI_Comm_set_attr(MPI_COMM_SELF, key, NULL);
    finish_test();
    return MPI_Session_finalize(&session);
}
