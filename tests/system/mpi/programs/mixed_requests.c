/* Farlink's requests beside other threads and native requests. The argument names the case. */
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdatomic.h>
#include <sys/mman.h>

#include "check.h"

static MPI_Comm site;
static int *device_buffer;
static atomic_int has_copy_started;

/* Stands for a slow copy to GPU memory. */
static void delay_copy(int signal_number) {
    has_copy_started = 1;
    usleep(500000);
    mprotect(device_buffer, 1, PROT_READ | PROT_WRITE);
}

static void *poll_until_copy(void *argument) {
    while (!has_copy_started) MPI_Iprobe(0, 1, MPI_COMM_WORLD, &(int){0}, MPI_STATUS_IGNORE);
    return NULL;
}

/* A second thread of rank 1 is copying the message of a freed receive when a later receive of the channel completes. */
static void run_freed_receive(void) {
    enum { WAIT, TEST, WAIT_ALL, KIND_COUNT };
    signal(SIGSEGV, delay_copy);
    for (int kind = 0; kind < KIND_COUNT; kind++) {
        int value = 7, is_complete = 0;
        MPI_Request request;
        pthread_t thread;
        device_buffer = mmap(NULL, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        has_copy_started = 0;
        if (rank == 1) {
            MPI_Irecv(device_buffer, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, &request);
            MPI_Request_free(&request);
            MPI_Irecv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, &request);
        }
        MPI_Barrier(site);
        if (rank == 0) MPI_Send(&value, 1, MPI_INT, 1, 0, MPI_COMM_WORLD), MPI_Ssend(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
        MPI_Barrier(site);
        if (rank != 1) continue;
        pthread_create(&thread, NULL, poll_until_copy, NULL);
        while (!has_copy_started) usleep(1000);
        if (kind == WAIT) MPI_Wait(&request, MPI_STATUS_IGNORE);
        if (kind == WAIT_ALL) MPI_Waitall(1, &request, (MPI_Status[1]){0});
        while (kind == TEST && !is_complete) MPI_Test(&request, &is_complete, MPI_STATUS_IGNORE);
        mprotect(device_buffer, 1, PROT_READ | PROT_WRITE);
        CHECK(*device_buffer == value);
        pthread_join(thread, NULL);
    }
}

static sem_t turns[2];
static volatile int is_handoff_finished;

static void *return_turns(void *argument) {
    while (sem_wait(&turns[1]) == 0 && !is_handoff_finished) sem_post(&turns[0]);
    return NULL;
}

/* After its sleep, this thread and a second one wake each other for a second, so each is often parked. */
static void *cancel_listener(void *argument) {
    pthread_t thread;
    usleep(300000);
    is_handoff_finished = 0, sem_init(&turns[0], 0, 0), sem_init(&turns[1], 0, 0);
    pthread_create(&thread, NULL, return_turns, NULL);
    for (double start_time = MPI_Wtime(); MPI_Wtime() < start_time + 1;) sem_post(&turns[1]), sem_wait(&turns[0]);
    is_handoff_finished = 1, sem_post(&turns[1]), pthread_join(thread, NULL);
    MPI_Cancel(argument);
    return NULL;
}

/* Rank 0 waits for a receive from rank 2, which finalizes. That fails only if no other thread can cancel the receive. */
static void run_cancelled_wait(void) {
    if (rank != 0) return;
    MPI_Request listener_request;
    MPI_Status status;
    int is_cancelled;
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Irecv(NULL, 0, MPI_INT, 2, 0, MPI_COMM_WORLD, &listener_request);
    CHECK(has_error_text(MPI_Wait(&listener_request, &status), "finalized"));
    for (int is_array = 0; is_array < 2; is_array++) {
        pthread_t thread;
        MPI_Irecv(NULL, 0, MPI_INT, 2, 0, MPI_COMM_WORLD, &listener_request);
        MPI_Request copy = listener_request;
        pthread_create(&thread, NULL, cancel_listener, &copy);
        CHECK((is_array ? MPI_Waitall(1, &listener_request, &status) : MPI_Wait(&listener_request, &status)) == MPI_SUCCESS);
        MPI_Test_cancelled(&status, &is_cancelled);
        CHECK(is_cancelled);
        pthread_join(thread, NULL);
    }
}

/* No other thread can cancel the receive. The mask is that of a running handler of SIGUSR1. */
static void run_blocked_signal(void) {
    if (rank != 0) return;
    MPI_Request request;
    sigset_t signals;
    sigemptyset(&signals), sigaddset(&signals, SIGUSR1), pthread_sigmask(SIG_BLOCK, &signals, NULL);
    alarm(20);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    for (int source = 1; source <= 2; source++) {
        MPI_Irecv(NULL, 0, MPI_INT, source, 0, MPI_COMM_WORLD, &request);
        CHECK(has_error_text(MPI_Wait(&request, MPI_STATUS_IGNORE), "finalized"));
    }
    alarm(0);
}

static void ignore_error(MPI_Comm *comm, int *code, ...) {}

/* Rank 0 completes a truncated native receive, an intact one and a cross-site one. MPICH 5 returns MPI_SUCCESS after
 * a handler of the program, and has the error only in the status. */
static void run_truncation(void) {
    enum { WAIT_ALL, WAIT_SOME, KIND_COUNT };
    MPI_Errhandler handler;
    MPI_Comm_create_errhandler(ignore_error, &handler);
    MPI_Comm comms[] = {MPI_COMM_WORLD, MPI_COMM_SELF, site};
    for (int index = 0; index < 3; index++) MPI_Comm_set_errhandler(comms[index], handler);
    for (int kind = 0; kind < KIND_COUNT; kind++) {
        int values[4] = {0}, error_classes[3] = {0};
        MPI_Request requests[3];
        MPI_Status statuses[3] = {0};
        if (rank == 1) MPI_Send(values, 4, MPI_INT, 0, 0, site), usleep(50000), MPI_Send(values, 1, MPI_INT, 0, 1, site);
        if (rank == 2) usleep(100000), MPI_Send(values, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
        if (rank == 0) {
            MPI_Irecv(&values[0], 1, MPI_INT, 1, 0, site, &requests[0]);
            MPI_Irecv(&values[1], 1, MPI_INT, 1, 1, site, &requests[1]);
            MPI_Irecv(&values[2], 1, MPI_INT, 2, 0, MPI_COMM_WORLD, &requests[2]);
            for (int total_count = 0, count = 3, indexes[] = {0, 1, 2}; total_count < 3; total_count += count) {
                memset(statuses, 0, sizeof statuses);
                if (kind == WAIT_ALL) MPI_Waitall(3, requests, statuses);
                if (kind == WAIT_SOME) MPI_Waitsome(3, requests, &count, indexes, statuses);
                for (int index = 0; index < count; index++)
                    error_classes[indexes[index]] = get_error_class(statuses[index].MPI_ERROR);
            }
            CHECK(error_classes[0] == MPI_ERR_TRUNCATE && error_classes[2] == MPI_SUCCESS);
            CHECK(error_classes[1] == (requests[1] == MPI_REQUEST_NULL ? MPI_SUCCESS : MPI_ERR_PENDING));
            MPI_Wait(&requests[1], MPI_STATUS_IGNORE);
        }
        MPI_Barrier(MPI_COMM_WORLD);
    }
}

/* The world keeps its fatal handler. */
static void run_freed_communicator(void) {
    MPI_Comm duplicate;
    MPI_Request request;
    MPI_Comm_dup(MPI_COMM_WORLD, &duplicate);
    MPI_Comm_set_errhandler(duplicate, MPI_ERRORS_RETURN);
    MPI_Irecv(NULL, 0, MPI_INT, rank ^ 2, 0, duplicate, &request);
    MPI_Send(&rank, 1, MPI_INT, rank ^ 2, 0, duplicate);
    MPI_Comm_free(&duplicate);
    CHECK(get_error_class(MPI_Wait(&request, MPI_STATUS_IGNORE)) == MPI_ERR_TRUNCATE);
}

/* Rank 0 has more pending sends than MPICH 4.0 has request objects, because rank 2 receives only after the last
 * MPI_Issend. The newest requests then share arrays with a native one. */
static void run_many_sends(void) {
    enum { SEND_COUNT = 300000 };
    static MPI_Request requests[SEND_COUNT + 1];
    static MPI_Status statuses[SEND_COUNT + 1];
    if (rank == 0) {
        int index, flag, value = 0;
        MPI_Message message;
        for (index = 0; index < SEND_COUNT; index++) MPI_Issend(NULL, 0, MPI_INT, 2, 0, MPI_COMM_WORLD, &requests[index]);
        MPI_Request *last_requests = &requests[SEND_COUNT - 1];
        CHECK(MPI_Request_f2c(MPI_Request_c2f(last_requests[0])) == last_requests[0]);
        MPI_Irecv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_SELF, &last_requests[1]);
        MPI_Testall(2, last_requests, &flag, statuses);
        CHECK(!flag);
        MPI_Testany(2, last_requests, &index, &flag, statuses);
        CHECK(!flag);
        MPI_Send(NULL, 0, MPI_INT, 0, 0, MPI_COMM_SELF);
        MPI_Waitany(2, last_requests, &index, statuses);
        CHECK(index == 1);
        MPI_Mprobe(1, 0, MPI_COMM_WORLD, &message, MPI_STATUS_IGNORE);
        MPI_Mrecv(&value, 1, MPI_INT, &message, MPI_STATUS_IGNORE);
        CHECK(value == 1);
        MPI_Send(NULL, 0, MPI_INT, 2, 1, MPI_COMM_WORLD);
        MPI_Waitall(SEND_COUNT, requests, statuses);
    }
    if (rank == 1) MPI_Send(&rank, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
    if (rank == 2) MPI_Recv(NULL, 0, MPI_INT, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int index = 0; rank == 2 && index < SEND_COUNT; index++)
        MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

int main(int argument_count, char **arguments) {
    int is_threaded = strcmp(arguments[1], "freed_receive") == 0 || strcmp(arguments[1], "cancelled_wait") == 0 ||
                      strcmp(arguments[1], "blocked_signal") == 0;
    start_test(is_threaded ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE);
    MPI_Comm_split(MPI_COMM_WORLD, rank / 2, 0, &site);
    if (strcmp(arguments[1], "freed_receive") == 0) run_freed_receive();
    else if (strcmp(arguments[1], "cancelled_wait") == 0) run_cancelled_wait();
    else if (strcmp(arguments[1], "blocked_signal") == 0) run_blocked_signal();
    else if (strcmp(arguments[1], "truncation") == 0) run_truncation();
    else if (strcmp(arguments[1], "freed_communicator") == 0) run_freed_communicator();
    else CHECK(strcmp(arguments[1], "many_sends") == 0), run_many_sends();
    return finish_test();
}
