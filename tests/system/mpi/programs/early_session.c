/* A session initializes the native library before MPI_Init does, at its default thread level. */
#include "check.h"

int main(void) {
    MPI_Session session;
    MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_RETURN, &session);
    start_test(MPI_THREAD_SINGLE);
    MPI_Barrier(MPI_COMM_WORLD);
    CHECK(MPI_Session_finalize(&session) == MPI_SUCCESS);
    return finish_test();
}
