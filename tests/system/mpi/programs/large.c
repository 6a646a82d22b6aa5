/* Messages around 2^31 and 2^32 bytes, as doubles and as one element of a contiguous type. */
#include "check.h"

int main(void) {
    const int64_t counts[] = {(1 << 28) - 1, 1 << 28, (1 << 28) + 1, (1 << 29) - 1, 1 << 29, (1 << 29) + 1};
    start_test(MPI_THREAD_SINGLE);
    int is_sender = rank == 0, is_receiver = rank == size - 1;
    uint64_t *values = is_sender || is_receiver ? malloc(counts[5] * sizeof *values) : NULL;
    for (uint64_t variant = 0; variant < 12 && values != NULL; variant++) {
        int count = counts[variant / 2];
        MPI_Datatype whole;
        MPI_Status status;
        MPI_Count element_count;
        MPI_Type_contiguous(count, MPI_DOUBLE, &whole), MPI_Type_commit(&whole);
        MPI_Datatype datatype = variant % 2 ? whole : MPI_DOUBLE;
        if (is_sender) {
            for (int index = 0; index < count; index++) values[index] = (index + variant) * 0x9e3779b97f4a7c15;
            MPI_Send(values, variant % 2 ? 1 : count, datatype, size - 1, 0, MPI_COMM_WORLD);
        } else {
            MPI_Recv(values, variant % 2 ? 1 : count, datatype, 0, 0, MPI_COMM_WORLD, &status);
            MPI_Get_elements_x(&status, MPI_DOUBLE, &element_count);
            CHECK(element_count == count && get_count(&status, datatype) == (variant % 2 ? 1 : count));
            for (int index = 0; index < count; index++) CHECK(values[index] == (index + variant) * 0x9e3779b97f4a7c15);
        }
        MPI_Type_free(&whole);
    }
    /* Rank 0 replaces more than 2^31 bytes, which it sends within its site. */
    if (rank == 1) values = malloc(counts[2] * sizeof *values);
    for (int index = 0; rank == 0 && index < counts[2]; index++) values[index] = index;
    if (rank == 0) MPI_Sendrecv_replace(values, counts[2], MPI_UINT64_T, 1, 1, MPI_PROC_NULL, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (rank == 1) MPI_Recv(values, counts[2], MPI_UINT64_T, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int index = 0; rank == 1 && index < counts[2]; index++) CHECK(values[index] == index);
    return finish_test();
}
