/* The memory that describes a datatype across sites is proportional to its distinct blocks. */
#include <malloc.h>

#include "check.h"

enum { BLOCK_COUNT = 50000, MEMBER_COUNT = 40, MAX_BYTES_PER_BLOCK = 64 };

static long get_heap_size(void) {
    struct mallinfo2 usage = mallinfo2();
    return usage.uordblks + usage.hblkhd;
}

int main(void) {
    static int offsets[BLOCK_COUNT], lengths[MEMBER_COUNT];
    static char sparse[MEMBER_COUNT][2 * BLOCK_COUNT], dense[MEMBER_COUNT][BLOCK_COUNT];
    MPI_Aint addresses[MEMBER_COUNT];
    MPI_Datatype members[MEMBER_COUNT], record;
    start_test(MPI_THREAD_SINGLE);
    int peer = (rank + 2) % 4;
    for (int block = 0; block < BLOCK_COUNT; block++) offsets[block] = 2 * block;
    MPI_Type_create_indexed_block(BLOCK_COUNT, 1, offsets, MPI_CHAR, &members[0]);
    for (int member = 0; member < MEMBER_COUNT; member++) {
        members[member] = members[0], lengths[member] = 1, addresses[member] = member * sizeof sparse[0];
        for (int block = 0; block < BLOCK_COUNT; block++) sparse[member][2 * block] = member + block;
    }
    MPI_Type_create_struct(MEMBER_COUNT, lengths, addresses, members, &record);
    MPI_Type_commit(&record);

    /* This decodes the datatype, and moves no data. */
    MPI_Request request;
    long heap_size = get_heap_size();
    MPI_Send_init(sparse, 1, record, peer, 0, MPI_COMM_WORLD, &request);
    long growth = get_heap_size() - heap_size;
    CHECK(growth > BLOCK_COUNT && growth < MAX_BYTES_PER_BLOCK * BLOCK_COUNT);

    /* An early message would add to the heap of a rank that still measures it. */
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Start(&request);
    MPI_Recv(dense, sizeof dense, MPI_CHAR, peer, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Wait(&request, MPI_STATUS_IGNORE), MPI_Request_free(&request);
    for (int member = 0; member < MEMBER_COUNT; member++)
        for (int block = 0; block < BLOCK_COUNT; block++) CHECK(dense[member][block] == (char)(member + block));
    return finish_test();
}
