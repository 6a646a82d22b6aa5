/* A user operation assigns whole records, of which the datatype has only a field in the middle. */
#include <stddef.h>

#include "check.h"

typedef struct {
    char head[1 << 20];
    int value;
    char tail[1 << 20];
} Record;

static void select_maximum(void *input, void *output, int *count, MPI_Datatype *datatype) {
    Record *left = input, *right = output;
    for (int index = 0; index < *count; index++)
        if (left[index].value >= right[index].value) right[index] = left[index];
}

int main(void) {
    static Record records[2];
    start_test(MPI_THREAD_SINGLE);
    MPI_Datatype field, datatype;
    MPI_Op operation;
    MPI_Type_create_hindexed_block(1, 1, &(MPI_Aint){offsetof(Record, value)}, MPI_INT, &field);
    MPI_Type_create_resized(field, 0, sizeof(Record), &datatype);
    MPI_Type_commit(&datatype);
    MPI_Op_create(select_maximum, 1, &operation);
    for (int count = 1; count <= 2; count++) {
        records[0].value = rank, records[1].value = -rank;
        MPI_Allreduce(MPI_IN_PLACE, records, count, datatype, operation, MPI_COMM_WORLD);
        CHECK(records[0].value == size - 1 && records[1].value == (count == 2 ? 0 : -rank));
    }
    return finish_test();
}
