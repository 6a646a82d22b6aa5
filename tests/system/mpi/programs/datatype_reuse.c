/* A delete callback uses its datatype across sites, and the next datatype gets the same handle. */
#include "check.h"

static void check_exchange(MPI_Datatype datatype, int stride) {
    int outgoing[8] = {0, 1, 2, 3, 4, 5, 6, 7}, incoming[4], partner = (rank + size / 2) % size;
    MPI_Sendrecv(outgoing, 1, datatype, partner, 0, incoming, 4, MPI_INT, partner, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int index = 0; index < 4; index++) CHECK(incoming[index] == index * stride);
}

static int use_datatype(MPI_Datatype datatype, int key, void *value, void *state) {
    int packed[4] = {0}, values[8], position = 0;
    return MPI_Unpack(packed, sizeof packed, &position, values, 1, datatype, MPI_COMM_WORLD);
}

int main(void) {
    start_test(MPI_THREAD_SINGLE);
    int key;
    MPI_Datatype original, strided, dense;
    MPI_Type_create_keyval(MPI_TYPE_NULL_COPY_FN, use_datatype, &key, NULL);
    MPI_Type_contiguous(4, MPI_INT, &original);
    MPI_Type_commit(&original);
    for (int is_duplicate = 0; is_duplicate < 2; is_duplicate++) {
        MPI_Type_vector(4, 1, 2, MPI_INT, &strided);
        MPI_Type_commit(&strided);
        MPI_Type_set_attr(strided, key, NULL);
#ifndef FIRST_USE_IN_CALLBACK
        check_exchange(strided, 2);
#endif
        MPI_Type_free(&strided);
        if (is_duplicate) {
            MPI_Type_dup(original, &dense);
        } else {
            MPI_Type_contiguous(4, MPI_INT, &dense);
            MPI_Type_commit(&dense);
        }
        check_exchange(dense, 1);
        MPI_Type_free(&dense);
    }
    MPI_Type_free(&original);
    return finish_test();
}
