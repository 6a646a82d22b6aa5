/* A user reduction on MPI_BOTTOM, over two variables that are further apart than any machine has memory. */
#include "check.h"
#include <sys/mman.h>

static MPI_Aint addresses[2];

static void add_fields(void *input, void *output, int *count, MPI_Datatype *datatype) {
    for (int index = 0; index < 2 && *count > 0; index++)
        *(int *)((char *)output + addresses[index]) += *(int *)((char *)input + addresses[index]);
}

int main(void) {
    start_test(MPI_THREAD_SINGLE);
    size_t length = (size_t)1 << 43;
    int *first = mmap(NULL, length, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    CHECK(first != MAP_FAILED);
    int *last = first + length / sizeof(int) - 1;
#ifdef STATIC_FIRST
    static int static_value;
    first = &static_value;
#endif
    *first = 1, *last = rank;
    MPI_Get_address(first, &addresses[0]);
    MPI_Get_address(last, &addresses[1]);
    MPI_Datatype datatype;
    MPI_Op operation;
    MPI_Type_create_hindexed_block(2, 1, addresses, MPI_INT, &datatype);
    MPI_Type_commit(&datatype);
    MPI_Op_create(add_fields, 1, &operation);
    MPI_Allreduce(MPI_IN_PLACE, MPI_BOTTOM, 1, datatype, operation, MPI_COMM_WORLD);
    CHECK(*first == size && *last == size * (size - 1) / 2);
    return finish_test();
}
