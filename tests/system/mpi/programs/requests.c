/* Freed requests, statuses, request queries, buffered sends and invalid buffers. The argument selects the case. */
#include <sys/mman.h>
#include <sys/resource.h>

#include "check.h"

#define WORLD MPI_COMM_WORLD

static int local_peer, remote_peer;

static char *map_memory(void *address, size_t length, int protection) {
    void *memory = mmap(address, length, protection, MAP_PRIVATE | MAP_ANONYMOUS | (address ? MAP_FIXED : 0), -1, 0);
    CHECK(memory != MAP_FAILED);
    return memory;
}

static void fill_bytes(char *bytes, int length, unsigned seed) {
    for (int index = 0; index < length; index++) bytes[index] = rand_r(&seed);
}

static void check_bytes(const char *bytes, int length, unsigned seed) {
    for (int index = 0; index < length; index++) CHECK(bytes[index] == (char)rand_r(&seed));
}

/* After the disconnect, the buffers of freed sends are reusable, and those of freed receives are complete. */
static void check_disconnect(void) {
    enum { LENGTH = 24 << 20 };
    char *bytes = malloc(LENGTH);
    for (int is_wildcard = 0; is_wildcard <= 1; is_wildcard++) {
        MPI_Comm comm;
        MPI_Request request;
        MPI_Comm_dup(WORLD, &comm);
        if (rank == 0) fill_bytes(bytes, LENGTH, is_wildcard), MPI_Isend(bytes, LENGTH, MPI_BYTE, 2, 0, comm, &request);
        if (rank == 2) MPI_Irecv(bytes, LENGTH, MPI_BYTE, is_wildcard ? MPI_ANY_SOURCE : 0, 0, comm, &request);
        if (rank % 2 == 0) MPI_Request_free(&request);
        MPI_Comm_disconnect(&comm);
        CHECK(comm == MPI_COMM_NULL);
        if (rank == 0) memset(bytes, 0, LENGTH);
        if (rank == 2) check_bytes(bytes, LENGTH, is_wildcard);
    }
}

/* The test cuts the link from the receiver, so that messages arrive without their acknowledgments. The sender learns of
 * each arrival through a file, and then unmaps the buffer. */
static void check_freed_sends(void) {
    enum { LENGTH = 200000 };
    double end_time = MPI_Wtime() + 5;
    char *incoming = malloc(LENGTH);
    for (int round = 0, is_last = rank % 2; !is_last; round++) {
        MPI_Request request;
        MPI_Status status;
        if (rank == 2) {
            MPI_Recv(incoming, LENGTH, MPI_BYTE, 0, MPI_ANY_TAG, WORLD, &status);
            check_bytes(incoming, LENGTH, round);
            is_last = status.MPI_TAG;
            close(creat("received", 0600));
            continue;
        }
        char *outgoing = map_memory(NULL, LENGTH, PROT_READ | PROT_WRITE);
        fill_bytes(outgoing, LENGTH, round);
        is_last = MPI_Wtime() > end_time;
        if (round % 2) MPI_Issend(outgoing, LENGTH, MPI_BYTE, 2, is_last, WORLD, &request);
        else MPI_Ssend_init(outgoing, LENGTH, MPI_BYTE, 2, is_last, WORLD, &request), MPI_Start(&request);
        if (round % 3 == 0) usleep(1000);
        MPI_Request_free(&request);
        while (unlink("received") != 0) usleep(500);
        map_memory(outgoing, LENGTH, PROT_NONE);
    }
}

static MPI_Status *spoil_status(MPI_Status *status) { return memset(status, 0x55, sizeof *status); }

static void check_empty_status(MPI_Status *status) {
    CHECK(status->MPI_SOURCE == MPI_ANY_SOURCE && status->MPI_TAG == MPI_ANY_TAG && status->MPI_ERROR == MPI_SUCCESS);
    CHECK(get_count(status, MPI_BYTE) == 0);
}

static void check_statuses(void) {
    int value = 0, flag, index;
    MPI_Status status;
    MPI_Request request;
    for (int is_in_place = 0; is_in_place <= 1; is_in_place++) {
        int destination = rank < 2 ? remote_peer : MPI_PROC_NULL, source = rank < 2 ? MPI_PROC_NULL : remote_peer;
        if (is_in_place) MPI_Sendrecv_replace(&value, 1, MPI_INT, destination, 7, source, 7, WORLD, spoil_status(&status));
        else MPI_Sendrecv(&rank, 1, MPI_INT, destination, 7, &value, 1, MPI_INT, source, 7, WORLD, spoil_status(&status));
        CHECK(status.MPI_SOURCE == source && status.MPI_TAG == (rank < 2 ? MPI_ANY_TAG : 7) && get_count(&status, MPI_INT) == (rank >= 2));
    }
    MPI_Recv_init(&value, 1, MPI_INT, remote_peer, 0, WORLD, &request);
    MPI_Wait(&request, spoil_status(&status)), check_empty_status(&status);
    MPI_Test(&request, &flag, spoil_status(&status)), check_empty_status(&status);
    MPI_Waitany(1, &request, &index, spoil_status(&status)), check_empty_status(&status);
    MPI_Request_get_status(request, &flag, spoil_status(&status)), check_empty_status(&status);
    MPI_Request_free(&request);
}

static void check_null_datatype(void) {
    MPI_Status status;
    MPI_Sendrecv(NULL, 0, MPI_DATATYPE_NULL, remote_peer, 3, NULL, 0, MPI_DATATYPE_NULL, remote_peer, 3, WORLD, &status);
    CHECK(status.MPI_SOURCE == remote_peer && status.MPI_TAG == 3 && get_count(&status, MPI_INT) == 0);
}

#if MPI_VERSION > 4 || (MPI_VERSION == 4 && MPI_SUBVERSION >= 1)
/* The requests are null, inactive (remote and local), and active (local and remote). */
static void check_queries(void) {
    int values[4], flag, index, count, indexes[5];
    MPI_Request requests[5] = { MPI_REQUEST_NULL };
    MPI_Status statuses[5];
    MPI_Recv_init(&values[0], 1, MPI_INT, remote_peer, 0, WORLD, &requests[1]);
    MPI_Recv_init(&values[1], 1, MPI_INT, local_peer, 0, WORLD, &requests[2]);
    MPI_Request_get_status_any(3, requests, &index, &flag, spoil_status(statuses)), check_empty_status(statuses);
    MPI_Request_get_status_some(3, requests, &count, indexes, statuses);
    CHECK(flag && index == MPI_UNDEFINED && count == MPI_UNDEFINED);
    MPI_Irecv(&values[2], 1, MPI_INT, local_peer, 1, WORLD, &requests[3]);
    MPI_Irecv(&values[3], 1, MPI_INT, remote_peer, 2, WORLD, &requests[4]);
    MPI_Request_get_status_any(5, requests, &index, &flag, statuses);
    MPI_Request_get_status_some(5, requests, &count, indexes, statuses);
    CHECK(!flag && index == MPI_UNDEFINED && count == 0);
    MPI_Barrier(WORLD);
    MPI_Send(&rank, 1, MPI_INT, local_peer, 1, WORLD);
    while (!flag) MPI_Request_get_status_any(5, requests, &index, &flag, statuses);
    CHECK(index == 3 && statuses[0].MPI_SOURCE == local_peer);
    MPI_Request_get_status_all(5, requests, &flag, statuses);
    CHECK(!flag);
#if MPICH_NUMVERSION >= 50000000
    CHECK(!MPIX_Request_is_complete(requests[4]));
#endif
    MPI_Barrier(WORLD);
    MPI_Send(&rank, 1, MPI_INT, remote_peer, 2, WORLD);
    while (!flag) MPI_Request_get_status_all(5, requests, &flag, statuses);
    for (index = 0; index < 3; index++) check_empty_status(&statuses[index]);
    CHECK(statuses[3].MPI_SOURCE == local_peer && statuses[4].MPI_SOURCE == remote_peer && values[3] == remote_peer);
#if MPICH_NUMVERSION >= 50000000
    CHECK(MPIX_Request_is_complete(requests[4]));
#endif
    MPI_Request_get_status_some(5, requests, &count, indexes, statuses);
    CHECK(count == 2 && indexes[0] == 3 && indexes[1] == 4 && statuses[0].MPI_SOURCE == local_peer && statuses[1].MPI_TAG == 2);
    MPI_Waitall(5, requests, statuses);
    CHECK(statuses[3].MPI_SOURCE == local_peer && statuses[4].MPI_SOURCE == remote_peer);
    MPI_Request_free(&requests[1]), MPI_Request_free(&requests[2]);
}
#else
static void check_queries(void) { CHECK(!"the library has MPI 4.1"); }
#endif

/* Completes an array of local, remote and wildcard receives one by one, in a shuffled order of arrival. */
static void check_large_array(void) {
    enum { COUNT = 3000 };
    static int values[COUNT], tags[COUNT];
    static MPI_Request requests[COUNT];
    for (int tag = 0; tag < COUNT; tag++) {
        int source = tag % 3 == 0 ? MPI_ANY_SOURCE : tag % 2 ? local_peer : remote_peer;
        MPI_Irecv(&values[tag], 1, MPI_INT, source, tag, WORLD, &requests[tag]);
        tags[tag] = tag * 1237 % COUNT;
    }
    MPI_Barrier(WORLD);
    for (int step = 0; step < COUNT + 100; step++) {
        int index, flag = 0;
        MPI_Status status;
        if (step < COUNT) MPI_Send(&tags[step], 1, MPI_INT, tags[step] % 2 ? local_peer : remote_peer, tags[step], WORLD);
        if (step < 100) continue;
        if (step % 2) MPI_Waitany(COUNT, requests, &index, &status);
        else while (!flag) MPI_Testany(COUNT, requests, &index, &flag, &status);
        CHECK(requests[index] == MPI_REQUEST_NULL && values[index] == index && status.MPI_TAG == index);
        CHECK(status.MPI_SOURCE == (index % 2 ? local_peer : remote_peer));
    }
    for (int index = 0; index < COUNT; index++) CHECK(requests[index] == MPI_REQUEST_NULL);
}

static long get_peak_mebibytes(void) {
    struct rusage usage;
    getrusage(RUSAGE_SELF, &usage);
    return usage.ru_maxrss >> 10;
}

/* The test's send_buffer and receive_buffer have 4 MiB each. */
static void check_buffered_sends(void) {
    enum { LENGTH = 1 << 20, ATTACHED_COUNT = 16, FLOOD_COUNT = 150, ATTACHED_SIZE = ATTACHED_COUNT * (LENGTH + MPI_BSEND_OVERHEAD) };
    char *bytes = malloc(LENGTH);
    MPI_Buffer_attach(malloc(ATTACHED_SIZE), ATTACHED_SIZE);
    long initial_peak = get_peak_mebibytes();
    /* Messages that fit the attached buffer need no receive. Later ones wait instead of taking more memory. */
    for (int index = 0; index < FLOOD_COUNT; index++) {
        if (rank == 0) fill_bytes(bytes, 4096, index), MPI_Bsend(bytes, LENGTH, MPI_BYTE, 2, 0, WORLD);
        if (index == (rank == 0 ? ATTACHED_COUNT - 1 : 0)) MPI_Barrier(WORLD);
        if (rank == 2 && index == 0) usleep(300000);
        if (rank == 2) MPI_Recv(bytes, LENGTH, MPI_BYTE, 0, 0, WORLD, MPI_STATUS_IGNORE), check_bytes(bytes, 4096, index);
    }
    CHECK(get_peak_mebibytes() - initial_peak < FLOOD_COUNT / 2);
}

/* To the processor, GPU memory is a mapping without access. */
static void use_inaccessible_buffer(const char *call) {
    enum { LENGTH = 1 << 20 };
    char *host = calloc(LENGTH, 1), *bytes = map_memory(NULL, LENGTH, PROT_READ | PROT_WRITE);
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPI_Bcast(bytes, LENGTH, MPI_BYTE, 0, WORLD);
    if (rank == 0) map_memory(bytes, LENGTH, PROT_NONE);
    if (!strcmp(call, "MPI_Send")) rank < 2 ? MPI_Send(bytes, LENGTH, MPI_BYTE, remote_peer, 0, WORLD) : MPI_Recv(host, LENGTH, MPI_BYTE, remote_peer, 0, WORLD, MPI_STATUS_IGNORE);
    else if (!strcmp(call, "MPI_Recv")) rank < 2 ? MPI_Recv(bytes + 8192, 8, MPI_BYTE, remote_peer, 0, WORLD, MPI_STATUS_IGNORE) : MPI_Send(host, 8, MPI_BYTE, remote_peer, 0, WORLD);
    else MPI_Allreduce(host, bytes, LENGTH, MPI_BYTE, MPI_BOR, WORLD);
}

/* The communicator has one member at each site. */
static void check_sends_to_self(void) {
    MPI_Comm comm;
    MPI_Request request;
    int own_rank, value, flag;
    MPI_Comm_split(WORLD, rank % 2, 0, &comm);
    MPI_Comm_rank(comm, &own_rank);
    for (int round = 0; round < 2000; round++) {
        MPI_Irecv(&value, 1, MPI_INT, own_rank, 0, comm, &request);
        (round % 2 ? MPI_Ssend : MPI_Send)(&round, 1, MPI_INT, own_rank, 0, comm);
        MPI_Test(&request, &flag, MPI_STATUS_IGNORE);
        CHECK(flag && value == round);
    }
    /* Of several ready requests, the first completes, wherever the previous call has ended. */
    for (int round = 0; round < 2; round++) {
        MPI_Request requests[3];
        for (int tag = 0; tag < 3; tag++) MPI_Irecv(NULL, 0, MPI_INT, own_rank, tag, comm, &requests[tag]);
        for (int tag = 0; tag < 3; tag++) MPI_Ssend(NULL, 0, MPI_INT, own_rank, tag, comm);
        for (int tag = 0; tag < 3; tag++) MPI_Waitany(3, requests, &value, MPI_STATUS_IGNORE), CHECK(value == tag);
    }
}

static void check_null_source(void) {
    MPI_Request request;
    MPI_Status statuses[2];
    MPI_Sendrecv(NULL, 0, MPI_INT, remote_peer, 0, NULL, 0, MPI_INT, MPI_PROC_NULL, 0, WORLD, MPI_STATUS_IGNORE);
    MPI_Recv(NULL, 0, MPI_INT, remote_peer, 0, WORLD, MPI_STATUS_IGNORE);
    MPI_Irecv(NULL, 0, MPI_INT, MPI_PROC_NULL, 0, WORLD, &request);
    MPI_Wait(&request, &statuses[0]);
    MPI_Probe(MPI_PROC_NULL, 0, WORLD, &statuses[1]);
    for (int index = 0; index < 2; index++) CHECK(statuses[index].MPI_SOURCE == MPI_PROC_NULL && statuses[index].MPI_TAG == MPI_ANY_TAG);
}

/* A pending wildcard must not turn the waits into native tests. */
static void check_persistent_collective(void) {
#if MPI_VERSION >= 4
    MPI_Comm site;
    MPI_Request wildcard, requests[3];
    MPI_Status statuses[3];
    int sum, value;
    MPI_Comm_split(WORLD, rank / 2, 0, &site);
    MPI_Irecv(NULL, 0, MPI_INT, MPI_ANY_SOURCE, 1, WORLD, &wildcard);
    MPI_Allreduce_init(&rank, &sum, 1, MPI_INT, MPI_SUM, site, MPI_INFO_NULL, &requests[0]);
    for (int round = 0; round < 20; round++) {
        MPI_Start(&requests[0]);
        MPI_Irecv(&value, 1, MPI_INT, local_peer, 0, WORLD, &requests[1]);
        MPI_Isend(&round, 1, MPI_INT, local_peer, 0, WORLD, &requests[2]);
        if (round % 2) MPI_Wait(&requests[0], MPI_STATUS_IGNORE);
        MPI_Waitall(3, requests, statuses);
        CHECK(sum == rank + local_peer && value == round && statuses[1].MPI_SOURCE == local_peer);
    }
    MPI_Request_free(&requests[0]);
    MPI_Send(NULL, 0, MPI_INT, local_peer, 1, WORLD);
    MPI_Wait(&wildcard, MPI_STATUS_IGNORE);
#else
    CHECK(!"the library has persistent collectives");
#endif
}

int main(int argument_count, char **arguments) {
    const char *name = arguments[1];
    start_test(MPI_THREAD_SINGLE);
    local_peer = rank ^ 1, remote_peer = rank ^ 2;
    if (!strcmp(name, "disconnect")) check_disconnect();
    else if (!strcmp(name, "freed_sends")) check_freed_sends();
    else if (!strcmp(name, "statuses")) check_statuses(), check_large_array();
    else if (!strcmp(name, "sends_to_self")) check_sends_to_self();
    else if (!strcmp(name, "null_source")) check_null_source();
    else if (!strcmp(name, "persistent_collective")) check_persistent_collective();
    else if (!strcmp(name, "null_datatype")) check_null_datatype();
    else if (!strcmp(name, "queries")) check_queries();
    else if (!strcmp(name, "buffered_sends")) check_buffered_sends();
    else use_inaccessible_buffer(name);
    return finish_test();
}
