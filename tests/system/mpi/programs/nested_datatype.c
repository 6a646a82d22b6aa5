/* Ranks 0 and 2 exchange a datatype that was built by appending one field at a time. */
#include "check.h"

enum { LEVEL_COUNT = 4000 };

int main(void) {
    static int outgoing[2 * LEVEL_COUNT], incoming[2 * LEVEL_COUNT];
    start_test(MPI_THREAD_SINGLE);
    if (rank % 2) return finish_test();
    MPI_Datatype datatype;
    MPI_Type_dup(MPI_INT, &datatype);
    for (int level = 1; level < LEVEL_COUNT; level++) {
        MPI_Datatype members[] = {datatype, MPI_INT};
        MPI_Type_create_struct(2, (int[]){1, 1}, (MPI_Aint[]){0, level * 2 * sizeof(int)}, members, &datatype);
        MPI_Type_free(&members[0]);
    }
    MPI_Type_commit(&datatype);
    for (int index = 0; index < 2 * LEVEL_COUNT; index++) outgoing[index] = index + 1;
    MPI_Sendrecv(outgoing, 1, datatype, rank ^ 2, 0, incoming, 1, datatype, rank ^ 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int index = 0; index < 2 * LEVEL_COUNT; index++) CHECK(incoming[index] == (index % 2 ? 0 : index + 1));
    MPI_Type_free(&datatype);
    return finish_test();
}
