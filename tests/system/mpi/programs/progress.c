/* Rank 0 starts an operation that another site depends on, and then blocks in a native call with rank 1. Rank 1 enters
 * that call only after the other site has completed the operation. */
#include "check.h"

enum { BARRIER, ALLREDUCE, SPLIT, FENCE, EXPOSURE, FILE_OPEN, RECEIVE, SYNCHRONOUS_SEND, PROBE, WAIT, MATCHED_RECEIVE, CALL_COUNT };
enum { SYNCHRONOUS, PERSISTENT, BEYOND_BUDGETS, EXCHANGE, USER_REDUCTION, DUPLICATION, OPERATION_COUNT };
/* The test's send_buffer and receive_buffer together hold less. */
enum { LARGE_COUNT = 3 << 20 };

static MPI_Comm site;
static MPI_Win window;
static MPI_Op addition;

static void add_values(void *left, void *right, int *count, MPI_Datatype *datatype) { *(int *)right += *(int *)left; }

static void make_native_call(int call) {
    int value = 0, site_rank = rank % 2, peer = 1 - site_rank;
    MPI_Comm part;
    MPI_File file;
    MPI_Group members, other;
    MPI_Message message;
    MPI_Request request;
    switch (call) {
    case BARRIER: MPI_Barrier(site); return;
    case ALLREDUCE: MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_INT, MPI_SUM, site); return;
    case SPLIT: MPI_Comm_split(site, 0, 0, &part), MPI_Comm_free(&part); return;
    case FENCE: MPI_Win_fence(0, window), MPI_Win_fence(MPI_MODE_NOSUCCEED, window); return;
    case EXPOSURE:
        MPI_Comm_group(site, &members), MPI_Group_incl(members, 1, &peer, &other);
        if (site_rank == 0) MPI_Win_post(other, 0, window), MPI_Win_wait(window);
        else MPI_Win_start(other, 0, window), MPI_Win_complete(window);
        return;
    case FILE_OPEN:
        CHECK(MPI_File_open(site, "file", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file) == MPI_SUCCESS);
        MPI_File_close(&file);
        return;
    case SYNCHRONOUS_SEND:
        if (site_rank == 0) MPI_Ssend(&value, 1, MPI_INT, peer, 0, site);
        else MPI_Recv(&value, 1, MPI_INT, peer, 0, site, MPI_STATUS_IGNORE);
        return;
    }
    if (site_rank == 1) {
        MPI_Send(&value, 1, MPI_INT, peer, 0, site);
    } else if (call == MATCHED_RECEIVE) {
        MPI_Mprobe(peer, 0, site, &message, MPI_STATUS_IGNORE), MPI_Mrecv(&value, 1, MPI_INT, &message, MPI_STATUS_IGNORE);
    } else if (call == WAIT) {
        MPI_Irecv(&value, 1, MPI_INT, peer, 0, site, &request), MPI_Wait(&request, MPI_STATUS_IGNORE);
    } else {
        if (call == PROBE) MPI_Probe(peer, 0, site, MPI_STATUS_IGNORE);
        MPI_Recv(&value, 1, MPI_INT, peer, 0, site, MPI_STATUS_IGNORE);
    }
}

static void check_progress(int operation, int call) {
    static int values[LARGE_COUNT];
    int last = size - 1, count = operation == BEYOND_BUDGETS ? LARGE_COUNT : 1, is_collective = operation >= USER_REDUCTION;
    MPI_Comm duplicate;
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Status status;
    values[count - 1] = rank;
    if (operation == USER_REDUCTION) MPI_Iallreduce(MPI_IN_PLACE, values, 1, MPI_INT, addition, MPI_COMM_WORLD, &request);
    else if (operation == DUPLICATION) MPI_Comm_idup(MPI_COMM_WORLD, &duplicate, &request);
    else if (rank == 0 && operation == PERSISTENT) MPI_Recv_init(values, 1, MPI_INT, MPI_ANY_SOURCE, 1, MPI_COMM_WORLD, &request), MPI_Start(&request);
#if MPI_VERSION >= 4
    else if (rank == 0 && operation == EXCHANGE) MPI_Isendrecv(NULL, 0, MPI_INT, MPI_PROC_NULL, 0, values, 1, MPI_INT, MPI_ANY_SOURCE, 1, MPI_COMM_WORLD, &request);
#endif
    else if (rank == 0) MPI_Irecv(values, count, MPI_INT, MPI_ANY_SOURCE, 1, MPI_COMM_WORLD, &request);

    if (rank == 0) {
        /* The sender starts after this message, so the match happens while this rank is blocked. */
        MPI_Send(NULL, 0, MPI_INT, last, 2, MPI_COMM_WORLD);
        make_native_call(call);
    } else if (rank == 1) {
        MPI_Recv(NULL, 0, MPI_INT, last, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        make_native_call(call);
    } else if (rank == last) {
        MPI_Recv(NULL, 0, MPI_INT, 0, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        if (is_collective) MPI_Wait(&request, MPI_STATUS_IGNORE);
        else (operation == BEYOND_BUDGETS ? MPI_Send : MPI_Ssend)(values, count, MPI_INT, 0, 1, MPI_COMM_WORLD);
        MPI_Send(NULL, 0, MPI_INT, 1, 2, MPI_COMM_WORLD);
    }
    MPI_Wait(&request, &status);
    if (operation == USER_REDUCTION) CHECK(values[0] == size * last / 2);
    if (operation == DUPLICATION) MPI_Barrier(duplicate), MPI_Comm_free(&duplicate);
    if (rank == 0 && !is_collective) CHECK(values[count - 1] == last && status.MPI_SOURCE == last);
    if (request != MPI_REQUEST_NULL) MPI_Request_free(&request);
}

int main(void) {
    int level;
    void *memory;
    start_test(MPI_THREAD_SINGLE);
    MPI_Query_thread(&level);
    CHECK(level == MPI_THREAD_SINGLE);
    MPI_Comm_split(MPI_COMM_WORLD, rank / 2, 0, &site);
    MPI_Win_allocate(8, 1, MPI_INFO_NULL, site, &memory, &window);
    MPI_Op_create(add_values, 1, &addition);
    for (int operation = 0; operation < OPERATION_COUNT; operation++) {
        for (int call = 0; call < CALL_COUNT; call++) check_progress(operation, call);
    }
    MPI_Win_free(&window);
    return finish_test();
}
