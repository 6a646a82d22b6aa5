/* Operations and failures around MPI_Finalize. The first argument names the case. */
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>

#include "check.h"

#define LONG_COUNT (1 << 20)
#define SEND_LIMIT (1 << 22)

static const char *variant;
static int outgoing = 42, incoming;

static void wait_for_finalize(int peer) {
    CHECK(has_error_text(MPI_Recv(NULL, 0, MPI_INT, peer, 99, MPI_COMM_WORLD, MPI_STATUS_IGNORE), "finalized"));
}

/* Rank 0 sends once its receivers are in MPI_Finalize. The receives with tag 9 never match, and must not delay it. */
static int receive_with_freed_requests(void) {
    static int values[3][LONG_COUNT], unused;
    int counts[3] = {1, 1, LONG_COUNT};
    MPI_Request request;
    for (int tag = 0; tag < 3; tag++) {
        for (int index = 0; rank == 0 && index < counts[tag]; index++) values[tag][index] = index + tag + 1;
        if (rank == 0) continue;
        MPI_Irecv(values[tag], counts[tag], MPI_INT, tag == 1 ? MPI_ANY_SOURCE : 0, tag, MPI_COMM_WORLD, &request);
        MPI_Request_free(&request);
    }
    for (int source = -1; source < size; source++) {
        MPI_Irecv(&unused, 1, MPI_INT, source < 0 ? MPI_ANY_SOURCE : source, 9, MPI_COMM_WORLD, &request);
        MPI_Request_free(&request);
    }
    for (int peer = 1; rank == 0 && peer < size; peer++) {
        wait_for_finalize(peer);
        CHECK(MPI_Send(values[0], counts[0], MPI_INT, peer, 0, MPI_COMM_WORLD) == MPI_SUCCESS);
        CHECK(MPI_Ssend(values[1], counts[1], MPI_INT, peer, 1, MPI_COMM_WORLD) == MPI_SUCCESS);
        CHECK(MPI_Send(values[2], counts[2], MPI_INT, peer, 2, MPI_COMM_WORLD) == MPI_SUCCESS);
        CHECK(has_error_text(MPI_Ssend(NULL, 0, MPI_INT, peer, 3, MPI_COMM_WORLD), "finalized"));
    }
    CHECK(MPI_Finalize() == MPI_SUCCESS);
    for (int tag = 0; tag < 3; tag++)
        for (int index = 0; index < counts[tag]; index++)
            if (values[tag][index] != index + tag + 1) return printf("rank %d lacks message %d\n", rank, tag), 1;
    printf("rank %d passed\n", rank);
    return 0;
}

static void expect_own_message(int code) {
    CHECK(code == MPI_SUCCESS && incoming == outgoing);
    incoming = 0;
}

static void *receive_stop_message(void *comm) {
    expect_own_message(MPI_Recv(&incoming, 1, MPI_INT, MPI_ANY_SOURCE, 0, *(MPI_Comm *)comm, MPI_STATUS_IGNORE));
    return NULL;
}

/* Every other member of `comm` has finalized. */
static void receive_own_messages(MPI_Comm comm, int has_threads) {
    int is_complete, index;
    MPI_Request request;
    MPI_Isend(&outgoing, 1, MPI_INT, 0, 0, comm, &request);
    CHECK(MPI_Probe(MPI_ANY_SOURCE, 0, comm, MPI_STATUS_IGNORE) == MPI_SUCCESS);
    receive_stop_message(&comm);
    MPI_Wait(&request, MPI_STATUS_IGNORE);

    MPI_Irecv(&incoming, 1, MPI_INT, MPI_ANY_SOURCE, 0, comm, &request);
    CHECK(MPI_Test(&request, &is_complete, MPI_STATUS_IGNORE) == MPI_SUCCESS && !is_complete);
    MPI_Send(&outgoing, 1, MPI_INT, 0, 0, comm);
    expect_own_message(MPI_Wait(&request, MPI_STATUS_IGNORE));

    if (has_threads) {
        pthread_t listener;
        pthread_create(&listener, NULL, receive_stop_message, &comm);
        usleep(200000);
        MPI_Send(&outgoing, 1, MPI_INT, 0, 0, comm);
        pthread_join(listener, NULL);
        return;
    }
    /* No send can follow these calls. The receives must not take the message after them. */
    int unused;
    CHECK(has_error_text(MPI_Recv(&unused, 1, MPI_INT, MPI_ANY_SOURCE, 0, comm, MPI_STATUS_IGNORE), "finalized"));
    CHECK(has_error_text(MPI_Probe(MPI_ANY_SOURCE, 0, comm, MPI_STATUS_IGNORE), "finalized"));
    MPI_Irecv(&unused, 1, MPI_INT, MPI_ANY_SOURCE, 0, comm, &request);
    CHECK(has_error_text(MPI_Waitany(1, &request, &index, MPI_STATUS_IGNORE), "finalized"));
    expect_own_message(MPI_Sendrecv(&outgoing, 1, MPI_INT, 0, 0, &incoming, 1, MPI_INT, MPI_ANY_SOURCE, 0, comm, MPI_STATUS_IGNORE));
}

static int receive_after_other_ranks(int has_threads) {
    MPI_Comm leaders;
    MPI_Comm_split(MPI_COMM_WORLD, rank % (size / 2) == 0 ? 0 : MPI_UNDEFINED, 0, &leaders);
    if (rank == 0) {
        for (int peer = 1; peer < size; peer++) wait_for_finalize(peer);
        receive_own_messages(leaders, has_threads);
        receive_own_messages(MPI_COMM_WORLD, has_threads);
    }
    return finish_test();
}

/* The receiver takes no message, so nearly all sends stay outstanding. */
static int exceed_send_limit(void) {
    int code = MPI_SUCCESS, count = 0;
    MPI_Request request;
    if (rank != 0) MPI_Recv(NULL, 0, MPI_INT, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE), _exit(1);
    for (; code == MPI_SUCCESS && count < SEND_LIMIT + SEND_LIMIT / 16; count++)
        if ((code = MPI_Isend(NULL, 0, MPI_INT, size - 1, 0, MPI_COMM_WORLD, &request)) == MPI_SUCCESS) MPI_Request_free(&request);
    CHECK(count > SEND_LIMIT && has_error_text(code, "sends are outstanding"));
    printf("MPI_Isend has refused the send\n");
    fflush(stdout);
    /* Anything else would wait for the outstanding sends. */
    _exit(1);
}

static void stop_process(int signal_number) { raise(SIGSTOP); }

/* Rank 1 stops while its site waits in MPI_Finalize, and less than failure_timeout before the other site follows. */
static int pause_while_waiting(void) {
    signal(SIGUSR1, SIG_IGN);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) signal(SIGALRM, stop_process), alarm(1);
    if (rank >= size / 2) sleep(2);
    MPI_Finalize();
    return 0;
}

/* Open MPI calls this in its own part of MPI_Finalize, after Farlink's. */
static int disturb_native_finalize(MPI_Comm comm, int key, void *value, void *state) {
    int is_finalized;
    MPI_Finalized(&is_finalized);
    if (!is_finalized) abort();
    while (strcmp(variant, "late-kill") == 0 && access("atmosphere.exited", F_OK) != 0) usleep(10000);
    if (strcmp(variant, "slow") == 0) sleep(9);
    else raise(strcmp(variant, "pause") == 0 ? SIGSTOP : SIGKILL);
    return MPI_SUCCESS;
}

/* Farlink deletes the world's attributes before it leaves the job, but not one that is set meanwhile. */
static int set_late_attribute(MPI_Comm comm, int key, void *value, void *state) {
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, disturb_native_finalize, &key, NULL);
    return MPI_Comm_set_attr(MPI_COMM_WORLD, key, NULL);
}

/* The callback needs both sites, and a rank of this one. */
static int communicate_on_delete(MPI_Comm comm, int key, void *value, void *state) {
    int peer_rank = rank, sum = 0;
    MPI_Sendrecv_replace(&peer_rank, 1, MPI_INT, rank ^ 1, 0, rank ^ 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Allreduce(&peer_rank, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    if (peer_rank == (rank ^ 1)) printf("the callback has the sum %d\n", sum);
    return MPI_SUCCESS;
}

static int fail_on_delete(MPI_Comm comm, int key, void *value, void *state) {
    puts("the callback fails");
    return MPI_ERR_OTHER;
}

static int finalize_with_callback(MPI_Comm_delete_attr_function *callback, MPI_Comm comm, int has_attribute) {
    int key;
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, callback, &key, NULL);
    if (has_attribute) MPI_Comm_set_attr(comm, key, NULL);
    return finish_test();
}

/* Each site's first rank finalizes after its error. The other one waits for it, or computes for longer than any timeout. */
static int finalize_after_failure(void) {
    MPI_Comm site;
    int peer = (rank + size / 2) % size, is_first = rank % (size / 2) == 0;
    MPI_Comm_split(MPI_COMM_WORLD, rank < size / 2, 0, &site);
    if (strcmp(variant, "window") == 0) {
        MPI_Win window;
        MPI_Win_allocate(1, 1, MPI_INFO_NULL, site, &(void *){0}, &window);
        if (!is_first) MPI_Win_fence(0, window);
    }
    if (!is_first && strcmp(variant, "wait") == 0) MPI_Bcast(&incoming, 1, MPI_INT, 0, site);
    CHECK(has_error_text(MPI_Recv(NULL, 0, MPI_INT, peer, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE), "failure_timeout"));
    if (!is_first) sleep(9), write_checkpoint();
    return MPI_Finalize() == MPI_SUCCESS;
}

static MPI_Comm site_comm;
static jmp_buf recovery_point;
static pthread_mutex_t held_mutex = PTHREAD_MUTEX_INITIALIZER;

/* It takes longer than the 5 s after which a deadlock ends the site. */
static void write_slow_checkpoint(void) { sleep(9), write_checkpoint(); }

static void save_in_handler(MPI_Comm *comm, int *code, ...) { write_slow_checkpoint(), _exit(1); }

static void jump_from_handler(MPI_Comm *comm, int *code, ...) { longjmp(recovery_point, 1); }

static void save_on_signal(int signal_number) { write_slow_checkpoint(), _exit(1); }

static int save_on_delete(MPI_Comm comm, int key, void *value, void *state) { return write_slow_checkpoint(), MPI_SUCCESS; }

static void *save_on_thread(void *unused) { write_slow_checkpoint(), _exit(1); }

static int save_on_query(void *state, MPI_Status *status) { write_slow_checkpoint(), _exit(1); }

static int free_nothing(void *state) { return MPI_SUCCESS; }

static int cancel_nothing(void *state, int is_complete) { return MPI_SUCCESS; }

/* Makes one call while the main thread waits, and then parks as an idle worker does. */
static void *call_and_park(void *unused) {
    int flag;
    sleep(1);
    MPI_Iprobe(0, 0, MPI_COMM_SELF, &flag, MPI_STATUS_IGNORE);
    pthread_mutex_lock(&held_mutex);
    return NULL;
}

static void *sleep_and_park(void *unused) { return sleep(1), pthread_mutex_lock(&held_mutex), NULL; }

static int is_variant(const char *name) { return strcmp(variant, name) == 0; }

/* Each site's first rank finalizes after its error. `variant` says what the program does beside the MPI calls of the site. */
static int work_beside_calls(void) {
    int key, is_first = rank % (size / 2) == 0;
    pthread_t thread;
    MPI_Errhandler handler;
    MPI_Request request;
    MPI_Comm_split(MPI_COMM_WORLD, rank < size / 2, 0, &site_comm);
    if (!is_first && (is_variant("handler") || is_variant("jump"))) {
        MPI_Comm_create_errhandler(is_variant("jump") ? jump_from_handler : save_in_handler, &handler);
        MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
        if (setjmp(recovery_point)) write_slow_checkpoint(), _exit(1);
    }
    if (!is_first && is_variant("unused-handler")) {
        MPI_Comm_create_errhandler(jump_from_handler, &handler);
        MPI_Comm_set_errhandler(MPI_COMM_SELF, handler);
    }
    int code = MPI_Recv(NULL, 0, MPI_INT, (rank + size / 2) % size, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    CHECK(has_error_text(code, "failure_timeout"));
    if (is_variant(is_first ? "finalized-threads" : "threads")) pthread_create(&thread, NULL, save_on_thread, NULL);
    if (is_first && is_variant("late-parked-threads")) pthread_mutex_lock(&held_mutex), pthread_create(&thread, NULL, sleep_and_park, NULL);
    if (is_first) return MPI_Finalize(), 0;
    if (is_variant("callback")) {
        MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, save_on_delete, &key, NULL);
        MPI_Comm_set_attr(MPI_COMM_SELF, key, NULL);
        return MPI_Finalize(), 0;
    }
    if (is_variant("query")) {
        CHECK(MPI_Grequest_start(save_on_query, free_nothing, cancel_nothing, NULL, &request) == MPI_SUCCESS);
        MPI_Grequest_complete(request);
        MPI_Wait(&request, &(MPI_Status){0});
    }
    if (is_variant("signal")) sigaction(SIGALRM, &(struct sigaction){.sa_handler = save_on_signal}, NULL), alarm(1);
    if (is_variant("one-shot-signal")) {
        sigaction(SIGALRM, &(struct sigaction){.sa_handler = save_on_signal, .sa_flags = SA_RESETHAND}, NULL), alarm(1);
    }
    if (is_variant("parked-threads")) pthread_mutex_lock(&held_mutex), pthread_create(&thread, NULL, call_and_park, NULL);
    if (is_variant("undeferred-signal")) {
        sigaction(SIGALRM, &(struct sigaction){.sa_handler = save_on_signal, .sa_flags = SA_NODEFER | SA_RESETHAND}, NULL), alarm(1);
    }
    MPI_Barrier(site_comm);
    return 1;
}

int main(int argument_count, char **arguments) {
    const char *mode = arguments[1];
    variant = argument_count > 2 ? arguments[2] : "";
    int has_threads = strstr(variant, "threads") != NULL;
    start_test(has_threads ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    if (strcmp(mode, "freed") == 0) return receive_with_freed_requests();
    if (strcmp(mode, "self") == 0) return receive_after_other_ranks(has_threads);
    if (strcmp(mode, "limit") == 0) return exceed_send_limit();
    if (strcmp(mode, "pause") == 0) return pause_while_waiting();
    if (strcmp(mode, "native") == 0) return finalize_with_callback(set_late_attribute, MPI_COMM_WORLD, rank == 1);
    if (strcmp(mode, "callback") == 0) return finalize_with_callback(communicate_on_delete, MPI_COMM_WORLD, 1);
    if (strcmp(mode, "failing-callback") == 0) return finalize_with_callback(fail_on_delete, MPI_COMM_WORLD, 1);
    if (strcmp(mode, "failing-self-callback") == 0) return finalize_with_callback(fail_on_delete, MPI_COMM_SELF, rank == 0);
    if (strcmp(mode, "work") == 0) return work_beside_calls();
    CHECK(strcmp(mode, "failure") == 0);
    return finalize_after_failure();
}
