/* Receives from MPI_ANY_SOURCE. The argument selects the case. */
#include <pthread.h>

#include "check.h"

#define WORLD MPI_COMM_WORLD

enum { THREAD_COUNT = 3, ROUND_COUNT = 400, BURST_LENGTH = 8 };

/* Each thread has its own tag, and checks that each sender's counter arrives without gaps. */
static void *exchange_counters(void *argument) {
    int tag = (intptr_t)argument, next_values[64] = { 0 }, values[BURST_LENGTH];
    MPI_Request requests[64 * BURST_LENGTH];
    for (int round = 0; round < ROUND_COUNT; round++) {
        for (int index = 0; index < size * BURST_LENGTH; index++) {
            int *value = &values[index / size];
            if (index % size == 0) *value = round * BURST_LENGTH + index / size;
            MPI_Isend(value, 1, MPI_INT, index % size, tag, WORLD, &requests[index]);
        }
        for (int index = 0; index < size * BURST_LENGTH; index++) {
            MPI_Status status;
            int value = -1;
            MPI_Recv(&value, 1, MPI_INT, MPI_ANY_SOURCE, tag, WORLD, &status);
            CHECK(value == next_values[status.MPI_SOURCE]++);
        }
        MPI_Waitall(size * BURST_LENGTH, requests, MPI_STATUSES_IGNORE);
    }
    return NULL;
}

static void check_threads(void) {
    pthread_t threads[THREAD_COUNT];
    for (intptr_t tag = 0; tag < THREAD_COUNT; tag++) pthread_create(&threads[tag], NULL, exchange_counters, (void *)tag);
    for (int tag = 0; tag < THREAD_COUNT; tag++) pthread_join(threads[tag], NULL);
}

/* With one sender, the standard determines the message of every receive and probe, whenever the messages arrive. */
static void check_order(MPI_Comm comm, int peer, int is_sender, unsigned seed) {
    enum { COUNT = 200, TAG_COUNT = 3 };
    enum { PERSISTENT, PROBE, MATCHED_PROBE, BLOCKING, KIND_COUNT = 12 };
    int tags[COUNT], is_taken[COUNT] = { 0 }, values[COUNT], expected[COUNT];
    MPI_Request requests[COUNT];
    MPI_Status status, statuses[COUNT];
    for (int index = 0; index < COUNT; index++) tags[index] = rand_r(&seed) % TAG_COUNT, requests[index] = MPI_REQUEST_NULL;
    for (int index = 0; index < COUNT && is_sender; index++) {
        values[index] = index;
        if (rand_r(&seed) % 16 == 0) usleep(100);
        (rand_r(&seed) % 2 ? MPI_Issend : MPI_Isend)(&values[index], 1, MPI_INT, peer, tags[index], comm, &requests[index]);
    }
    for (int index = 0; index < COUNT && !is_sender; index++) {
        int chosen = rand_r(&seed) % COUNT, first = 0, kind = rand_r(&seed) % KIND_COUNT;
        while (is_taken[chosen]) chosen = (chosen + 1) % COUNT;
        int tag = rand_r(&seed) % 3 ? tags[chosen] : MPI_ANY_TAG, source = rand_r(&seed) % 2 ? peer : MPI_ANY_SOURCE;
        while (is_taken[first] || (tag != MPI_ANY_TAG && tags[first] != tag)) first++;
        is_taken[expected[index] = first] = 1;
        MPI_Message message;
        if (kind == PROBE) MPI_Probe(source, tag, comm, &status);
        if (kind == MATCHED_PROBE) MPI_Mprobe(source, tag, comm, &message, &status);
        if (kind == BLOCKING) MPI_Recv(&values[index], 1, MPI_INT, source, tag, comm, &status);
        else if (kind == MATCHED_PROBE) MPI_Imrecv(&values[index], 1, MPI_INT, &message, &requests[index]);
        else if (kind == PERSISTENT) MPI_Recv_init(&values[index], 1, MPI_INT, source, tag, comm, &requests[index]), MPI_Start(&requests[index]);
        else MPI_Irecv(&values[index], 1, MPI_INT, source, tag, comm, &requests[index]);
        if (kind >= PROBE && kind <= BLOCKING) CHECK(status.MPI_SOURCE == peer && status.MPI_TAG == tags[first]);
    }
    int is_active[COUNT];
    for (int index = 0; index < COUNT; index++) is_active[index] = requests[index] != MPI_REQUEST_NULL;
    MPI_Waitall(COUNT, requests, statuses);
    for (int index = 0; index < COUNT && !is_sender; index++) {
        CHECK(values[index] == expected[index]);
        CHECK(!is_active[index] || (statuses[index].MPI_SOURCE == peer && statuses[index].MPI_TAG == tags[expected[index]]));
        if (requests[index] != MPI_REQUEST_NULL) MPI_Request_free(&requests[index]);
    }
    MPI_Barrier(comm);
}

static void check_orders(void) {
    for (unsigned seed = 0; seed < 60; seed++) check_order(WORLD, rank ^ (seed % 4 ? 1 : 2), (rank & (seed % 4 ? 1 : 2)) == 0, seed);
}

/* A receive outlives its datatype and its communicator, and the only member at its site receives from itself. */
static void check_lifetimes(void) {
    for (int is_alone = 0; is_alone <= 1; is_alone++) {
        MPI_Comm comm;
        MPI_Datatype strided, other;
        MPI_Request requests[3];
        MPI_Status statuses[3];
        int own_rank, values[6] = { 0 }, sent[2][2] = { { 1, 2 }, { 3, 4 } };
        MPI_Comm_split(WORLD, is_alone ? rank % 2 : 0, rank, &comm);
        MPI_Comm_rank(comm, &own_rank);
        int peer = is_alone ? own_rank : own_rank ^ 1;
        MPI_Type_vector(2, 1, 2, MPI_INT, &strided), MPI_Type_commit(&strided);
        MPI_Irecv(values, 1, strided, MPI_ANY_SOURCE, 0, comm, &requests[0]);
        MPI_Irecv(values + 3, 1, strided, peer, 0, comm, &requests[1]);
        MPI_Type_free(&strided);
        MPI_Type_contiguous(3, MPI_INT, &other), MPI_Type_commit(&other);
        if (!is_alone && rank % 2 == 0) MPI_Recv(NULL, 0, MPI_INT, peer, 1, WORLD, MPI_STATUS_IGNORE);
        if (!is_alone && rank % 2 == 1) MPI_Send(NULL, 0, MPI_INT, peer, 1, WORLD), usleep(20000);
        MPI_Send(sent[0], 2, MPI_INT, peer, 0, comm), MPI_Isend(sent[1], 2, MPI_INT, peer, 0, comm, &requests[2]);
        MPI_Comm_free(&comm);
        MPI_Waitall(3, requests, statuses);
        CHECK(!memcmp(values, (int[]){ 1, 0, 2, 3, 0, 4 }, sizeof values));
        CHECK(comm == MPI_COMM_NULL && strided == MPI_DATATYPE_NULL && statuses[0].MPI_SOURCE == peer && statuses[1].MPI_SOURCE == peer);
        MPI_Type_free(&other);
    }
}

/* A synchronous send within the site completes while its wildcard receiver blocks in a native collective. */
static void check_local_progress(void) {
    MPI_Comm site;
    MPI_Comm_split(WORLD, rank / 2, 0, &site);
    for (int round = 0; round < 20; round++) {
        int value = round;
        MPI_Request request = MPI_REQUEST_NULL;
        if (rank % 2) MPI_Irecv(&value, 1, MPI_INT, MPI_ANY_SOURCE, 0, WORLD, &request);
        MPI_Barrier(site);
        if (rank % 2 == 0) MPI_Ssend(&rank, 1, MPI_INT, rank + 1, 0, WORLD);
        MPI_Barrier(site);
        /* The receive has matched, so it cannot be cancelled. */
        if (rank % 2) MPI_Cancel(&request), MPI_Wait(&request, MPI_STATUS_IGNORE), CHECK(value == rank - 1);
    }
}

/* Every sender has a backlog at rank 0. The one at its own site must get about a third of the first receives. */
static void check_fairness(void) {
    enum { COUNT = 300 };
    for (int kind = 0; kind < 3; kind++) {
        MPI_Request requests[COUNT];
        int local_count = 0;
        for (int index = 0; index < COUNT && rank != 0; index++) MPI_Isend(NULL, 0, MPI_INT, 0, 0, WORLD, &requests[index]);
        if (rank != 0) MPI_Send(NULL, 0, MPI_INT, 0, 1, WORLD), MPI_Waitall(COUNT, requests, MPI_STATUSES_IGNORE);
        for (int source = 1; source < size && rank == 0; source++) MPI_Recv(NULL, 0, MPI_INT, source, 1, WORLD, MPI_STATUS_IGNORE);
        for (int index = 0; index < COUNT * (size - 1) && rank == 0; index++) {
            MPI_Status status, probed;
            MPI_Message message;
            if (kind == 1) MPI_Probe(MPI_ANY_SOURCE, 0, WORLD, &probed);
            if (kind == 2) MPI_Mprobe(MPI_ANY_SOURCE, 0, WORLD, &message, &probed), MPI_Mrecv(NULL, 0, MPI_INT, &message, &status);
            else MPI_Recv(NULL, 0, MPI_INT, MPI_ANY_SOURCE, 0, WORLD, &status);
            CHECK(kind == 0 || status.MPI_SOURCE == probed.MPI_SOURCE);
            local_count += index < COUNT && status.MPI_SOURCE == 1;
        }
        CHECK(rank != 0 || abs(local_count - COUNT / 3) <= 10);
        MPI_Barrier(WORLD);
    }
}

int main(int argument_count, char **arguments) {
    int has_threads = !strcmp(arguments[1], "threads");
    start_test(has_threads ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE);
    if (has_threads) check_threads();
    else if (!strcmp(arguments[1], "fairness")) check_fairness();
    else check_orders(), check_lifetimes(), check_local_progress();
    return finish_test();
}
