/* Messages within a site on a communicator that spans sites. The argument selects the case. */
#include <signal.h>
#include <sys/mman.h>

#include "check.h"

#define WORLD MPI_COMM_WORLD

enum { IDLE_TAG = 99 };

static MPI_Comm site;
static int partner;

static MPI_Request post_idle_wildcard(void) {
    MPI_Request request;
    MPI_Irecv(NULL, 0, MPI_INT, MPI_ANY_SOURCE, IDLE_TAG, WORLD, &request);
    return request;
}

static void cancel_receive(MPI_Request *request) { MPI_Cancel(request), MPI_Wait(request, MPI_STATUS_IGNORE); }

/* A blocking and a non-blocking wildcard, and a named receive behind a wildcard, fill a datatype with gaps. */
static void check_strided_receives(void) {
    MPI_Datatype strided;
    MPI_Type_vector(3, 1, 2, MPI_INT, &strided), MPI_Type_commit(&strided);
    int sent[3] = { 7, 8, rank }, values[3][5] = { 0 };
    MPI_Request requests[5];
    for (int index = 0; index < 3; index++) MPI_Isend(sent, 3, MPI_INT, partner, 0, WORLD, &requests[index]);
    MPI_Recv(values[0], 1, strided, MPI_ANY_SOURCE, 0, WORLD, MPI_STATUS_IGNORE);
    MPI_Irecv(values[1], 1, strided, MPI_ANY_SOURCE, 0, WORLD, &requests[3]);
    MPI_Irecv(values[2], 1, strided, partner, 0, WORLD, &requests[4]);
    MPI_Waitall(5, requests, MPI_STATUSES_IGNORE);
    for (int index = 0; index < 3; index++) CHECK(!memcmp(values[index], (int[]){ 7, 0, 8, 0, partner }, sizeof values[0]));
}

/* A send that waits for its receive completes while the receiver is in a send, or in a native collective. */
static void check_blocking_sends(void) {
    enum { COUNT = 200000 };
    static int sent[COUNT], received[COUNT];
    for (int round = 0; round < 4; round++) {
        int is_synchronous = round % 2, is_one_way = round / 2, count = is_synchronous ? 1 : COUNT;
        MPI_Request request = MPI_REQUEST_NULL;
        sent[count - 1] = rank, received[count - 1] = -1;
        if (!is_one_way || rank % 2) MPI_Irecv(received, count, MPI_INT, MPI_ANY_SOURCE, round, WORLD, &request);
        MPI_Barrier(site);
        if (!is_one_way || rank % 2 == 0) (is_synchronous ? MPI_Ssend : MPI_Send)(sent, count, MPI_INT, partner, round, WORLD);
        MPI_Barrier(site);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        CHECK(received[count - 1] == (is_one_way && rank % 2 == 0 ? -1 : partner));
    }
}

static void check_synchronous_send(void) {
    int value = rank;
    MPI_Request request = MPI_REQUEST_NULL;
    if (rank % 2) MPI_Issend(&rank, 1, MPI_INT, partner, 0, WORLD, &request);
    else MPI_Recv(&value, 1, MPI_INT, MPI_ANY_SOURCE, 0, WORLD, MPI_STATUS_IGNORE);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    CHECK(value == (rank | 1));
}

static _Thread_local int is_main_thread;

static void add_on_main_thread(void *left, void *right, int *count, MPI_Datatype *datatype) {
    *(int *)right = is_main_thread ? *(int *)left + *(int *)right : -1;
}

static void check_user_operation(void) {
    MPI_Op operation;
    MPI_Request wildcard = post_idle_wildcard(), reduction;
    int sum;
    is_main_thread = 1;
    MPI_Op_create(add_on_main_thread, 1, &operation);
    MPI_Iallreduce(&rank, &sum, 1, MPI_INT, operation, site, &reduction);
    usleep(300000);
    MPI_Wait(&reduction, MPI_STATUS_IGNORE);
    CHECK(sum == rank + partner);
    cancel_receive(&wildcard);
}

/* MPI_COMM_WORLD keeps its fatal handler. */
static void check_truncation(void) {
    int sent[2] = { 0 }, received;
    MPI_Comm comm;
    MPI_Comm_dup(WORLD, &comm);
    MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN), MPI_Comm_set_errhandler(site, MPI_ERRORS_RETURN);
    MPI_Send(sent, 2, MPI_INT, partner, 0, comm);
    CHECK(get_error_class(MPI_Recv(&received, 1, MPI_INT, MPI_ANY_SOURCE, 0, comm, MPI_STATUS_IGNORE)) == MPI_ERR_TRUNCATE);
    int code = MPI_Sendrecv(sent, 2, MPI_INT, (rank + 1) % size, 1, &received, 1, MPI_INT, (rank + size - 1) % size, 1, comm, MPI_STATUS_IGNORE);
    CHECK(get_error_class(code) == MPI_ERR_TRUNCATE);
    MPI_Request wildcard = post_idle_wildcard();
    if (rank % 2) MPI_Send(sent, 2, MPI_INT, 0, 0, site);
    else CHECK(get_error_class(MPI_Recv(&received, 1, MPI_INT, 1, 0, site, MPI_STATUS_IGNORE)) == MPI_ERR_TRUNCATE);
    cancel_receive(&wildcard);
}

/* Open MPI 4 frees a native persistent request that fails, and gives its handle to the next one. */
static void check_reused_handle(void) {
    int sent[2] = { 1, 2 }, truncated, received = 0, wildcard_value = 0;
    MPI_Request request, wildcard;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    if (rank % 2) {
        MPI_Send(sent, 2, MPI_INT, partner, 0, WORLD);
        MPI_Barrier(site);
        MPI_Send(&sent[0], 1, MPI_INT, 0, 0, site);
        for (int index = 0; index < 2; index++) MPI_Send(&sent[1], 1, MPI_INT, partner, 0, WORLD);
        return;
    }
    MPI_Recv_init(&truncated, 1, MPI_INT, partner, 0, WORLD, &request), MPI_Start(&request);
    CHECK(get_error_class(MPI_Wait(&request, MPI_STATUS_IGNORE)) == MPI_ERR_TRUNCATE);
    if (request != MPI_REQUEST_NULL) MPI_Request_free(&request);
    MPI_Recv_init(&received, 1, MPI_INT, 1, 0, site, &request);
    MPI_Irecv(&wildcard_value, 1, MPI_INT, MPI_ANY_SOURCE, 0, WORLD, &wildcard);
    MPI_Start(&request);
    MPI_Barrier(site);
    MPI_Wait(&request, MPI_STATUS_IGNORE), MPI_Wait(&wildcard, MPI_STATUS_IGNORE), MPI_Request_free(&request);
    CHECK(received == 1 && wildcard_value == 2);
    MPI_Recv(&received, 1, MPI_INT, partner, 0, WORLD, MPI_STATUS_IGNORE);
}

static int callback_count;

static void read_name(MPI_Comm *comm, int *code, ...) {
    char name[MPI_MAX_OBJECT_NAME];
    int length;
    callback_count += MPI_Comm_get_name(*comm, name, &length) == MPI_SUCCESS;
}

static int query_request(void *request, MPI_Status *status) { return MPI_Status_set_cancelled(status, 1); }
static int free_request(void *request) { return MPI_SUCCESS; }
static int complete_request(void *request, int is_complete) { return callback_count++, MPI_Grequest_complete(*(MPI_Request *)request); }

/* The native library permits these calls in callbacks only below MPI_THREAD_MULTIPLE. */
static void check_calls_in_callbacks(void) {
    MPI_Errhandler handler;
    MPI_Request request;
    MPI_Comm_create_errhandler(read_name, &handler), MPI_Comm_set_errhandler(site, handler);
    MPI_Send(NULL, 0, MPI_INT, size, 0, site);
    MPI_Grequest_start(query_request, free_request, complete_request, &request, &request);
    cancel_receive(&request);
    CHECK(callback_count == 2);
}

static int release_receive(MPI_Comm comm, int key, void *request, void *is_persistent) {
    if (is_persistent) MPI_Request_free(request);
    else cancel_receive(request);
    return callback_count++, MPI_SUCCESS;
}

static void check_delete_callback(void) {
    for (intptr_t is_persistent = 0; is_persistent <= 1; is_persistent++) {
        MPI_Comm comm;
        MPI_Request request;
        int key;
        MPI_Comm_dup(WORLD, &comm);
        MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, release_receive, &key, (void *)is_persistent);
        (is_persistent ? MPI_Recv_init : MPI_Irecv)(NULL, 0, MPI_INT, MPI_ANY_SOURCE, 0, comm, &request);
        MPI_Comm_set_attr(comm, key, &request);
        MPI_Comm_free(&comm);
        CHECK(callback_count == 1 + is_persistent);
    }
}

static int check_members(MPI_Comm comm, int key, void *value, void *state) {
    int callback_rank, callback_size;
    MPI_Comm_rank(comm, &callback_rank), MPI_Comm_size(comm, &callback_size);
    CHECK(callback_rank == rank && callback_size == size);
    return callback_count++, MPI_SUCCESS;
}

/* Natively, each of these requests delays the delete callback beyond MPI_Comm_free under MPICH. */
static void check_late_delete_callback(void) {
    enum { PERSISTENT_SEND, NULL_SEND, NULL_RECEIVE, RECEIVE, DUPLICATION, KIND_COUNT };
    int key;
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, check_members, &key, NULL);
    for (int kind = 0; kind < KIND_COUNT; kind++) {
        MPI_Comm comm, duplicate;
        MPI_Request request;
        MPI_Comm_dup(WORLD, &comm), MPI_Comm_set_attr(comm, key, NULL);
        if (kind == PERSISTENT_SEND || kind == NULL_SEND) MPI_Send_init(NULL, 0, MPI_INT, kind == NULL_SEND ? MPI_PROC_NULL : partner, 0, comm, &request);
        if (kind == NULL_RECEIVE) MPI_Recv_init(NULL, 0, MPI_INT, MPI_PROC_NULL, 0, comm, &request);
        if (kind == RECEIVE) MPI_Irecv(NULL, 0, MPI_INT, partner, 0, comm, &request), MPI_Send(NULL, 0, MPI_INT, partner, 0, comm);
        if (kind == DUPLICATION) MPI_Comm_idup(comm, &duplicate, &request);
        MPI_Comm_free(&comm);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        if (request != MPI_REQUEST_NULL) MPI_Request_free(&request);
        if (kind == DUPLICATION) MPI_Comm_free(&duplicate);
        CHECK(callback_count == kind + 1);
    }
}

enum { PAGE_SIZE = 1 << 16 };

/* Stands in for a library that can reach device memory: the first access makes a page accessible. */
static void unprotect_page(int signal_number, siginfo_t *information, void *context) {
    void *page = (void *)((uintptr_t)information->si_addr & -(uintptr_t)sysconf(_SC_PAGESIZE));
    if (!is_main_thread || mprotect(page, 1, PROT_READ | PROT_WRITE) != 0) _exit(98);
}

static int *create_device_buffer(int first_value) {
    int *values = mmap(NULL, PAGE_SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    for (int index = 0; index < 6; index++) values[index] = first_value + index;
    CHECK(mprotect(values, PAGE_SIZE, PROT_NONE) == 0);
    return values;
}

static void check_device_buffers(void) {
    enum { NON_BLOCKING, PERSISTENT, EXCHANGE, MATCHED, KIND_COUNT };
    is_main_thread = 1;
    sigaction(SIGSEGV, &(struct sigaction){ .sa_sigaction = unprotect_page, .sa_flags = SA_SIGINFO }, NULL);
    for (int kind = 0; kind < KIND_COUNT; kind++) {
        int *sent = create_device_buffer(100 * rank), *received = create_device_buffer(-6);
        MPI_Datatype strided;
        MPI_Request requests[2] = { MPI_REQUEST_NULL, MPI_REQUEST_NULL };
        MPI_Status status;
        MPI_Message message;
        MPI_Type_vector(3, 1, 2, MPI_INT, &strided), MPI_Type_commit(&strided);
        if (kind == EXCHANGE) MPI_Sendrecv(sent, 2, MPI_INT, partner, kind, received, 1, strided, partner, kind, WORLD, &status);
        else (kind == PERSISTENT ? MPI_Send_init : MPI_Isend)(sent, 2, MPI_INT, partner, kind, WORLD, &requests[0]);
        if (kind <= PERSISTENT) (kind == PERSISTENT ? MPI_Recv_init : MPI_Irecv)(received, 1, strided, partner, kind, WORLD, &requests[1]);
        if (kind == MATCHED) MPI_Mprobe(MPI_ANY_SOURCE, kind, WORLD, &message, &status), MPI_Imrecv(received, 1, strided, &message, &requests[1]);
        MPI_Type_free(&strided);
        if (kind == PERSISTENT) MPI_Startall(2, requests);
        if (kind != EXCHANGE) MPI_Wait(&requests[0], MPI_STATUS_IGNORE), MPI_Wait(&requests[1], &status);
        CHECK(!memcmp(received, (int[]){ 100 * partner, -5, 100 * partner + 1, -3, -2, -1 }, 6 * sizeof(int)));
        CHECK(status.MPI_SOURCE == partner && get_count(&status, MPI_INT) == 2);
        if (kind == PERSISTENT) MPI_Request_free(&requests[0]), MPI_Request_free(&requests[1]);
    }
}

/* Receives of one channel complete in order, so a freed one has its data once a later one is complete. */
static void check_freed_device_receive(void) {
    enum { WAIT, TEST, WAIT_ALL, KIND_COUNT };
    is_main_thread = 1;
    sigaction(SIGSEGV, &(struct sigaction){ .sa_sigaction = unprotect_page, .sa_flags = SA_SIGINFO }, NULL);
    for (int kind = 0; kind < KIND_COUNT; kind++) {
        int *received = create_device_buffer(-6), last_value, is_complete = 0;
        MPI_Request request;
        if (rank % 2) {
            MPI_Irecv(received, 1, MPI_INT, partner, 0, WORLD, &request), MPI_Request_free(&request);
            MPI_Irecv(&last_value, 1, MPI_INT, partner, 0, WORLD, &request);
        }
        MPI_Barrier(site);
        /* The receiver is in a native call until the second message has matched. */
        if (rank % 2 == 0) MPI_Send(&rank, 1, MPI_INT, partner, 0, WORLD), MPI_Ssend(NULL, 0, MPI_INT, partner, 0, WORLD);
        MPI_Barrier(site);
        if (rank % 2 == 0) continue;
        if (kind == WAIT) MPI_Wait(&request, MPI_STATUS_IGNORE);
        if (kind == WAIT_ALL) MPI_Waitall(1, &request, MPI_STATUSES_IGNORE);
        while (kind == TEST && !is_complete) MPI_Test(&request, &is_complete, MPI_STATUS_IGNORE);
        CHECK(*received == partner);
    }
}

/* Rank 0 sends `count` integers, and then a message that rank 1 awaits for `timeout` seconds before it receives any. */
static void send_before_receives(int count, double timeout) {
    enum { FIRST_TAG, LAST_TAG };
    if (rank == 0) {
        for (int index = 0; index < count; index++) MPI_Send(&index, 1, MPI_INT, 1, FIRST_TAG, WORLD);
        MPI_Send(NULL, 0, MPI_INT, 1, LAST_TAG, WORLD);
    } else if (rank == 1) {
        int is_complete = 0, value;
        MPI_Request request;
        MPI_Irecv(NULL, 0, MPI_INT, 0, LAST_TAG, WORLD, &request);
        MPI_Probe(0, FIRST_TAG, WORLD, MPI_STATUS_IGNORE);
        for (double deadline = MPI_Wtime() + timeout; !is_complete && MPI_Wtime() < deadline;) MPI_Test(&request, &is_complete, MPI_STATUS_IGNORE);
        printf("%d sends %s\n", count, is_complete ? "are buffered" : "wait for their receives");
        for (int index = 0; index < count; index++) MPI_Recv(&value, 1, MPI_INT, 0, FIRST_TAG, WORLD, MPI_STATUS_IGNORE), CHECK(value == index);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
    }
}

static void check_unreceived_messages(void) { send_before_receives(150000, 40); }

static void check_full_receive_buffer(void) { send_before_receives(4000, 40), send_before_receives(9000, 40); }

int main(int argument_count, char **arguments) {
    const struct { const char *name; void (*check)(void); } cases[] = {
        { "strided_receives", check_strided_receives }, { "blocking_sends", check_blocking_sends },
        { "synchronous_send", check_synchronous_send }, { "user_operation", check_user_operation },
        { "truncation", check_truncation }, { "calls_in_callbacks", check_calls_in_callbacks },
        { "delete_callback", check_delete_callback }, { "late_delete_callback", check_late_delete_callback },
        { "device_buffers", check_device_buffers }, { "reused_handle", check_reused_handle },
        { "freed_device_receive", check_freed_device_receive }, { "unreceived_messages", check_unreceived_messages },
        { "full_receive_buffer", check_full_receive_buffer },
    };
    size_t index = 0;
    start_test(MPI_THREAD_SINGLE);
    partner = rank ^ 1;
    MPI_Comm_split(WORLD, rank / 2, 0, &site);
    while (strcmp(cases[index].name, arguments[1])) CHECK(++index < sizeof cases / sizeof *cases);
    cases[index].check();
    return finish_test();
}
