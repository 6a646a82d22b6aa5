/* Every send mode, completion function and probe, with local and remote peers at once. */
#include "check.h"

enum { MAX_SIZE = 64, LARGE_COUNT = 300000 };
static MPI_Comm comm;

static void test_send_modes(void) {
    static char attached[1 << 16];
    int (*const sends[])(const void *, int, MPI_Datatype, int, int, MPI_Comm) = {MPI_Send, MPI_Bsend, MPI_Ssend, MPI_Rsend};
    int (*const starts[])(const void *, int, MPI_Datatype, int, int, MPI_Comm, MPI_Request *) = {MPI_Isend, MPI_Ibsend, MPI_Issend, MPI_Irsend};
    MPI_Buffer_attach(attached, sizeof attached);
    for (int mode = 0; mode < 8; mode++) {
        int values[MAX_SIZE], value = 100 * mode + rank;
        MPI_Request requests[2 * MAX_SIZE];
        MPI_Status statuses[2 * MAX_SIZE];
        for (int peer = 0; peer < size; peer++) MPI_Irecv(&values[peer], 1, MPI_INT, peer, MPI_ANY_TAG, comm, &requests[peer]);
        MPI_Barrier(comm);
        for (int peer = 0; peer < size; peer++) {
            requests[size + peer] = MPI_REQUEST_NULL;
            if (mode < 4) sends[mode](&value, 1, MPI_INT, peer, mode, comm);
            else starts[mode - 4](&value, 1, MPI_INT, peer, mode, comm, &requests[size + peer]);
        }
        MPI_Waitall(2 * size, requests, statuses);
        for (int peer = 0; peer < size; peer++) {
            CHECK(values[peer] == 100 * mode + peer && statuses[peer].MPI_SOURCE == peer && statuses[peer].MPI_TAG == mode);
            CHECK(get_count(&statuses[peer], MPI_INT) == 1 && requests[peer] == MPI_REQUEST_NULL);
        }
    }
    void *address;
    int length;
    MPI_Buffer_detach(&address, &length);
}

/* Completes receives from every rank with one of seven functions, and returns how many completed. */
static int complete_requests(int function, MPI_Request *requests, int *indexes, MPI_Status *statuses) {
    int flag = 1, count = 1;
    switch (function) {
    case 0: MPI_Waitany(size, requests, indexes, statuses); return 1;
    case 1: MPI_Testany(size, requests, indexes, &flag, statuses); return flag;
    case 2: MPI_Waitsome(size, requests, &count, indexes, statuses); return count;
    case 3: MPI_Testsome(size, requests, &count, indexes, statuses); return count;
    }
    for (int index = 0; index < size; index++) {
        indexes[index] = index;
        if (function == 4) MPI_Wait(&requests[index], &statuses[index]);
        for (flag = function != 5; !flag;) MPI_Test(&requests[index], &flag, &statuses[index]);
    }
    if (function == 6) MPI_Testall(size, requests, &flag, statuses);
    return flag ? size : 0;
}

static void test_persistent_requests(int is_wildcard) {
    int values[MAX_SIZE], value, indexes[MAX_SIZE], index, count;
    MPI_Request receives[MAX_SIZE], sends[MAX_SIZE];
    MPI_Status statuses[MAX_SIZE];
    for (int peer = 0; peer < size; peer++) {
        MPI_Recv_init(&values[peer], 1, MPI_INT, is_wildcard ? MPI_ANY_SOURCE : peer, 5, comm, &receives[peer]);
        MPI_Send_init(&value, 1, MPI_INT, peer, 5, comm, &sends[peer]);
    }
    for (int function = 0; function < 7; function++) {
        uint64_t sources = 0;
        value = 100 * function + rank;
        MPI_Startall(size, receives);
        MPI_Startall(size, sends);
        for (int total = 0; total < size; total += count) {
            count = complete_requests(function, receives, indexes, statuses);
            for (int position = 0; position < count; position++) {
                CHECK(values[indexes[position]] == 100 * function + statuses[position].MPI_SOURCE);
                sources |= 1ull << statuses[position].MPI_SOURCE;
            }
        }
        CHECK(sources == (1ull << size) - 1);
        MPI_Waitany(size, receives, &index, MPI_STATUS_IGNORE);
        MPI_Waitsome(size, receives, &count, indexes, statuses);
        CHECK(index == MPI_UNDEFINED && count == MPI_UNDEFINED);
        MPI_Waitall(size, sends, statuses);
        MPI_Barrier(comm);
    }
    for (int peer = 0; peer < size; peer++) {
        MPI_Request_free(&receives[peer]);
        MPI_Request_free(&sends[peer]);
        CHECK(receives[peer] == MPI_REQUEST_NULL && sends[peer] == MPI_REQUEST_NULL);
    }
}

/* An array of only site-local receives reports this communicator's ranks. */
static void test_local_sources(void) {
    for (int function = 0; function < 7; function++) {
        int values[MAX_SIZE], indexes[MAX_SIZE], pending_count = 2;
        MPI_Request requests[MAX_SIZE];
        MPI_Status statuses[MAX_SIZE];
        for (int peer = 0; peer < size; peer++) {
            requests[peer] = MPI_REQUEST_NULL;
            if (peer / 2 == rank / 2) MPI_Irecv(&values[peer], 1, MPI_INT, peer, 7, comm, &requests[peer]);
        }
        MPI_Send(&rank, 1, MPI_INT, rank ^ 1, 7, comm), MPI_Send(&rank, 1, MPI_INT, rank, 7, comm);
        while (pending_count > 0) {
            for (int position = complete_requests(function, requests, indexes, statuses) - 1; position >= 0; position--) {
                int peer = indexes[position];
                if (peer / 2 == rank / 2) CHECK(statuses[position].MPI_SOURCE == peer && values[peer] == peer), pending_count--;
            }
        }
    }
}

/* Local and remote messages race for the same wildcard receives. Each arrives once, in its sender's order. */
static void test_wildcard_race(void) {
    enum { MESSAGE_COUNT = 1000, WINDOW = 8 };
    if (rank != size - 1) {
        for (int number = 0; number < MESSAGE_COUNT; number++) {
            MPI_Send(&number, 1, MPI_INT, size - 1, 6, comm);
            usleep(100);
        }
        return;
    }
    int values[WINDOW], next[MAX_SIZE] = {0}, total = (size - 1) * MESSAGE_COUNT;
    MPI_Request requests[WINDOW];
    for (int index = 0; index < total + WINDOW; index++) {
        MPI_Status status;
        if (index >= WINDOW) {
            MPI_Wait(&requests[index % WINDOW], &status);
            CHECK(values[index % WINDOW] == next[status.MPI_SOURCE]++);
        }
        if (index < total) MPI_Irecv(&values[index % WINDOW], 1, MPI_INT, MPI_ANY_SOURCE, 6, comm, &requests[index % WINDOW]);
    }
}

static void test_synchronous_send_waits(void) {
    int flag, peer = (rank + size / 2) % size;
    MPI_Request request;
    MPI_Issend(NULL, 0, MPI_INT, peer, 9, comm, &request);
    MPI_Probe(peer, 9, comm, MPI_STATUS_IGNORE);
    MPI_Barrier(comm);
    MPI_Request_get_status(request, &flag, MPI_STATUS_IGNORE);
    CHECK(!flag);
    MPI_Barrier(comm);
    MPI_Recv(NULL, 0, MPI_INT, peer, 9, comm, MPI_STATUS_IGNORE);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
}

static void test_probes(void) {
    int values[MAX_SIZE + 1] = {0}, received[MAX_SIZE + 1];
    for (int function = 0; function < 4; function++) {
        MPI_Request requests[MAX_SIZE], request;
        values[rank] = rank + 1;
        for (int peer = 0; peer < size; peer++) MPI_Isend(values, rank + 1, MPI_INT, peer, 10 + function, comm, &requests[peer]);
        for (int index = 0; index < size; index++) {
            MPI_Status probed, status;
            MPI_Message message;
            int flag = function % 2 == 0, tag = 10 + function;
            if (function == 0) MPI_Probe(MPI_ANY_SOURCE, tag, comm, &probed);
            if (function == 2) MPI_Mprobe(index, tag, comm, &message, &probed);
            while (function == 1 && !flag) MPI_Iprobe(index, tag, comm, &flag, &probed);
            while (function == 3 && !flag) MPI_Improbe(MPI_ANY_SOURCE, tag, comm, &flag, &message, &probed);
            int count = get_count(&probed, MPI_INT);
            CHECK(count == probed.MPI_SOURCE + 1);
            if (function < 2) MPI_Recv(received, count, MPI_INT, probed.MPI_SOURCE, tag, comm, &status);
            if (function == 2) MPI_Mrecv(received, count, MPI_INT, &message, &status);
            if (function == 3) MPI_Imrecv(received, count, MPI_INT, &message, &request), MPI_Wait(&request, &status);
            CHECK(status.MPI_SOURCE == probed.MPI_SOURCE && received[count - 1] == count);
        }
        MPI_Waitall(size, requests, MPI_STATUSES_IGNORE);
    }
}

static void test_cancel(int source) {
    int value, flag;
    MPI_Request request;
    MPI_Status status;
    MPI_Irecv(&value, 1, MPI_INT, source, 20, comm, &request);
    MPI_Cancel(&request);
    MPI_Wait(&request, &status);
    MPI_Test_cancelled(&status, &flag);
    CHECK(flag);
}

static void test_exchanges(void) {
    static double values[LARGE_COUNT], received[LARGE_COUNT];
    int next = (rank + 1) % size, previous = (rank + size - 1) % size;
    MPI_Status status;
    for (int index = 0; index < LARGE_COUNT; index++) values[index] = rank + index * 0.5;
    MPI_Sendrecv(values, LARGE_COUNT, MPI_DOUBLE, next, 21, received, LARGE_COUNT, MPI_DOUBLE, previous, 21, comm, &status);
    CHECK(status.MPI_SOURCE == previous);
    MPI_Sendrecv_replace(values, LARGE_COUNT, MPI_DOUBLE, next, 22, MPI_ANY_SOURCE, 22, comm, &status);
    CHECK(status.MPI_SOURCE == previous && get_count(&status, MPI_DOUBLE) == LARGE_COUNT);
    for (int index = 0; index < LARGE_COUNT; index++) CHECK(values[index] == previous + index * 0.5 && received[index] == values[index]);
    MPI_Sendrecv(values, 1, MPI_DOUBLE, MPI_PROC_NULL, 0, received, 1, MPI_DOUBLE, MPI_PROC_NULL, 0, comm, &status);
    CHECK(status.MPI_SOURCE == MPI_PROC_NULL);
    int value = rank, is_odd = rank % 2;
    MPI_Sendrecv_replace(&value, 1, MPI_INT, is_odd ? rank - 1 : MPI_PROC_NULL, 0, is_odd ? MPI_PROC_NULL : rank + 1, 0, comm, &status);
    CHECK(value == (rank | 1));
}

static void test_errors(void) {
    int values[3] = {1, 2, 3}, received[3] = {0}, peer = (rank + size / 2) % size, *bound, flag;
    MPI_Request request;
    MPI_Status status;
    MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
    CHECK(get_error_class(MPI_Send(values, 1, MPI_INT, size, 0, comm)) == MPI_ERR_RANK);
    CHECK(get_error_class(MPI_Send(values, -1, MPI_INT, peer, 0, comm)) == MPI_ERR_COUNT);
    MPI_Send(values, 3, MPI_INT, peer, 23, comm);
    MPI_Irecv(received, 2, MPI_INT, peer, 23, comm, &request);
    CHECK(get_error_class(MPI_Waitall(1, &request, &status)) == MPI_ERR_IN_STATUS);
    CHECK(get_error_class(status.MPI_ERROR) == MPI_ERR_TRUNCATE && has_error_text(status.MPI_ERROR, "has 12 bytes") && received[2] == 0);

    /* Every rank has the same bound, which works on both paths. */
    MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_TAG_UB, &bound, &flag);
    for (int shift = 0; shift < size; shift++) {
        CHECK(MPI_Sendrecv(bound, 1, MPI_INT, (rank + shift) % size, *bound, received, 1, MPI_INT, (rank + size - shift) % size, *bound, comm, &status) == MPI_SUCCESS);
        CHECK(received[0] == *bound && status.MPI_TAG == *bound);
    }
    CHECK(get_error_class(MPI_Send(values, 1, MPI_INT, peer, (int)(*bound + 1u), comm)) == MPI_ERR_TAG);
}

/* A receive from a rank that has finalized can be tested and cancelled, and a wait for it fails. */
static void test_finalized_peer(void) {
    int flag;
    if (rank != 0) return;
    CHECK(has_error_text(MPI_Recv(NULL, 0, MPI_INT, size - 1, 24, comm, MPI_STATUS_IGNORE), "finalized"));
    CHECK(MPI_Iprobe(size - 1, 24, comm, &flag, MPI_STATUS_IGNORE) == MPI_SUCCESS && !flag);
    test_cancel(size - 1);
    test_cancel(MPI_ANY_SOURCE);
}

int main(void) {
    start_test(MPI_THREAD_SINGLE);
    /* The reversed order makes every rank differ from its native rank. */
    MPI_Comm_split(MPI_COMM_WORLD, 0, -rank, &comm);
    MPI_Comm_rank(comm, &rank);
    test_send_modes();
    test_persistent_requests(0);
    test_persistent_requests(1);
    test_local_sources();
    test_wildcard_race();
    test_synchronous_send_waits();
    test_probes();
    test_cancel(MPI_ANY_SOURCE);
    test_cancel((rank + size / 2) % size);
    test_exchanges();
    test_errors();
    test_finalized_peer();
    return finish_test();
}
