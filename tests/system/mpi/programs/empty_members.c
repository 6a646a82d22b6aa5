/* A message has the elements that the native MPI_Pack selects, for each position of an empty member in a struct. */
#include "check.h"

int main(void) {
    start_test(MPI_THREAD_SINGLE);
    MPI_Datatype empty, datatype;
    MPI_Type_contiguous(0, MPI_INT, &empty);
    for (int empty_index = 0; empty_index < 2; empty_index++) {
        for (MPI_Aint displacement = 0; displacement <= 16; displacement += 4) {
            MPI_Datatype members[] = {MPI_INT, MPI_INT};
            MPI_Aint displacements[] = {4, 4};
            members[empty_index] = empty, displacements[empty_index] = displacement;
            MPI_Type_create_struct(2, (int[]){1, 1}, displacements, members, &datatype);
            MPI_Type_commit(&datatype);
            int values[16], expected[3], actual[3], stored[16] = {0};
            for (int index = 0; index < 16; index++) values[index] = index;
            MPI_Pack(values, 3, datatype, expected, sizeof expected, &(int){0}, MPI_COMM_SELF);
            MPI_Sendrecv(values, 3, datatype, rank ^ 2, 0, actual, 3, MPI_INT, rank ^ 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            CHECK(memcmp(actual, expected, sizeof actual) == 0);
            MPI_Sendrecv(actual, 3, MPI_INT, rank ^ 2, 0, stored, 3, datatype, rank ^ 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            for (int index = 0; index < 3; index++) CHECK(stored[expected[index]] == expected[index]);
            MPI_Type_free(&datatype);
        }
    }
    MPI_Type_free(&empty);
    return finish_test();
}
