/* All ranks stay in MPI calls for longer than a deadlock_timeout of 10 s. The argument selects the calls of ranks 0 and 1. */
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>

#include "check.h"
#include "write_hook.h"

#define IS_MODE(name) (strcmp(arguments[1], name) == 0)

enum { WAIT_SECONDS = 20, BLOCK_LENGTH = 1 << 20, BLOCK_COUNT = 128 };

static __thread int delays_write;

/* It stands in for a slow interconnect. */
static void interrupt_write(void) {
    if (delays_write) delays_write = 0, fputs("the transfer is in progress\n", stderr), sleep(WAIT_SECONDS);
}

/* This name of the C library bypasses the preloaded library, as a plugin with RTLD_DEEPBIND does. */
extern int __sigaction(int, const struct sigaction *, struct sigaction *);

static void work_on_signal(int signal_number) { write_checkpoint(), sleep(WAIT_SECONDS); }

static void report_wait(int signal_number) {
    static const char line[] = "the wait has outlasted deadlock_timeout\n";
    _exit(write(STDOUT_FILENO, line, sizeof line - 1) < 0 ? 1 : signal_number);
}

static int copy_slowly(MPI_Comm comm, int key, void *state, void *input, void *output, int *is_copied) {
    if (rank == 0) sleep(WAIT_SECONDS);
    return *is_copied = 0;
}

static sem_t semaphore;

static void post_semaphore(int signal_number) { sem_post(&semaphore); }

static void *send_after_alarm(void *argument) {
    while (sem_wait(&semaphore)) {}
    MPI_Send(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
    return NULL;
}

static MPI_Comm duplicates[2];

/* The other thread's broadcast precedes the duplication at rank 0, and begins during it at rank 1. */
static int post_and_copy_slowly(MPI_Comm comm, int key, void *state, void *input, void *output, int *is_copied) {
    if (rank == 1) sem_post(&semaphore);
    sleep(WAIT_SECONDS);
    return *is_copied = 0;
}

static void *broadcast_value(void *argument) {
    while (rank == 1 && sem_wait(&semaphore)) {}
    return MPI_Bcast(&(int){0}, 1, MPI_INT, 0, duplicates[1]), NULL;
}

int main(int argument_count, char **arguments) {
    MPI_Comm site;
    MPI_Datatype block;
    MPI_Request requests[BLOCK_COUNT];
    char *values = calloc(BLOCK_COUNT, BLOCK_LENGTH);
    /* Open MPI then writes its messages on sockets. */
    setenv("OMPI_MCA_pml", "ob1", 1), setenv("OMPI_MCA_btl", "self,tcp", 1), setenv("OMPI_MCA_btl_tcp_if_include", "lo", 1);
    start_test(IS_MODE("alarm") || IS_MODE("threads") ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE);
    MPI_Comm_split(MPI_COMM_WORLD, rank / 2, 0, &site);
    MPI_Type_contiguous(BLOCK_LENGTH, MPI_CHAR, &block), MPI_Type_commit(&block);
    MPI_Barrier(MPI_COMM_WORLD);
    signal(SIGALRM, report_wait);
    if (IS_MODE("copy-callback")) {
        int key;
        MPI_Comm duplicate;
        MPI_Comm_create_keyval(copy_slowly, MPI_COMM_NULL_DELETE_FN, &key, NULL), MPI_Comm_set_attr(MPI_COMM_WORLD, key, NULL);
        MPI_Comm_dup(MPI_COMM_WORLD, &duplicate);
    } else if (rank == 0 && IS_MODE("alarm")) {
        pthread_t thread;
        sem_init(&semaphore, 0, 0), pthread_create(&thread, NULL, send_after_alarm, NULL);
        signal(SIGALRM, post_semaphore), alarm(WAIT_SECONDS);
        MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        pthread_join(thread, NULL);
    } else if (rank < 2 && IS_MODE("pending-field")) {
        /* The first messages connect the pair. The last one starts when its receiver has left Farlink's calls. */
        for (int index = 0; index < 100; index++)
            MPI_Sendrecv_replace(values, 1, MPI_INT, 1 - rank, 0, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        if (rank == 0) MPI_Probe(1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE), MPI_Irecv(values, 1, block, 1, 0, MPI_COMM_WORLD, requests);
        else MPI_Ssend(values, 1, block, 0, 0, MPI_COMM_WORLD);
        MPI_Recv(NULL, 0, MPI_INT, 1 - rank, 0, site, MPI_STATUS_IGNORE);
    } else if (rank < 2 && (IS_MODE("other-function") || IS_MODE("other-communicator"))) {
        MPI_Comm_dup(site, &duplicates[0]), MPI_Comm_dup(site, &duplicates[1]);
        if (IS_MODE("other-communicator")) MPI_Barrier(duplicates[rank]);
        else if (rank == 0) MPI_Barrier(site);
        else MPI_Bcast(values, 1, MPI_INT, 0, site);
        CHECK(0);
    } else if (rank < 2 && IS_MODE("threads")) {
        int key;
        pthread_t thread;
        MPI_Comm copy;
        MPI_Comm_dup(site, &duplicates[0]), MPI_Comm_dup(site, &duplicates[1]);
        MPI_Comm_create_keyval(post_and_copy_slowly, MPI_COMM_NULL_DELETE_FN, &key, NULL), MPI_Comm_set_attr(duplicates[0], key, NULL);
        sem_init(&semaphore, 0, 0), pthread_create(&thread, NULL, broadcast_value, NULL);
        if (rank == 0) pthread_join(thread, NULL);
        MPI_Comm_dup(duplicates[0], &copy);
        if (rank == 1) pthread_join(thread, NULL);
    } else if (rank < 2 && IS_MODE("extra-collective")) {
        alarm(WAIT_SECONDS), MPI_Comm_dup(site, &duplicates[0]);
        if (rank == 0) MPI_Bcast(values, 1, MPI_INT, 0, site), MPI_Barrier(site);
        else MPI_Barrier(duplicates[0]);
        CHECK(0);
    } else if (rank < 2 && IS_MODE("other-root")) {
        alarm(WAIT_SECONDS), MPI_Bcast(values, 1, MPI_INT, 1 - rank, site), CHECK(0);
    } else if (IS_MODE("other-spanning-root")) {
        MPI_Bcast(values, 1, MPI_INT, rank < 2 ? 2 : 0, MPI_COMM_WORLD), CHECK(0);
    } else if (rank < 2 && IS_MODE("other-non-blocking-duplicate")) {
        for (int index = 0; index < 2; index++) MPI_Comm_idup(site, &duplicates[index], requests), MPI_Wait(requests, MPI_STATUS_IGNORE);
        alarm(WAIT_SECONDS), MPI_Barrier(duplicates[rank]), CHECK(0);
    } else if (rank < 2 && IS_MODE("barrier")) {
        /* The calls match, but a message is slow. */
        MPI_Comm duplicate;
        MPI_Comm_dup(site, &duplicate), MPI_Barrier(duplicate);
        delays_write = rank == 0;
        MPI_Barrier(duplicate);
    } else if (rank == 0 && IS_MODE("poll")) {
        MPI_Irecv(NULL, 0, MPI_INT, 2, 0, MPI_COMM_WORLD, requests);
        alarm(WAIT_SECONDS);
        for (int flag = 0; !flag; usleep(1000)) MPI_Test(requests, &flag, MPI_STATUS_IGNORE);
    } else if (rank == 0 && IS_MODE("envelopes")) {
        for (;;) alarm(WAIT_SECONDS), MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
    } else if (rank == 1 && IS_MODE("envelopes")) {
        MPI_Recv(NULL, 0, MPI_INT, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    } else if (rank == 0 && IS_MODE("unwrapped-handler")) {
        __sigaction(SIGALRM, &(struct sigaction){.sa_handler = work_on_signal}, NULL), alarm(1);
        MPI_Recv(NULL, 0, MPI_INT, 1, 0, site, MPI_STATUS_IGNORE);
    } else if (rank == 1 && IS_MODE("unwrapped-handler")) {
        while (access("checkpoint-0", F_OK) != 0) usleep(10000);
        MPI_Ssend(NULL, 0, MPI_INT, 0, 0, site);
    } else if (rank < 2) {
        delays_write = rank == 0;
        if (IS_MODE("short-message") || IS_MODE("message")) {
            int count = IS_MODE("message") ? BLOCK_COUNT : 0;
            if (rank == 0) MPI_Ssend(values, count, block, 1, 0, site);
            else MPI_Recv(values, count, block, 0, 0, site, MPI_STATUS_IGNORE);
        } else if (IS_MODE("requests")) {
            delays_write = 0;
            for (int index = 0; rank == 1 && index < BLOCK_COUNT; index++)
                MPI_Irecv(values + index * BLOCK_LENGTH, 1, block, 0, 0, site, &requests[index]);
            MPI_Barrier(site);
            delays_write = rank == 0;
            for (int index = 0; rank == 0 && index < BLOCK_COUNT; index++) MPI_Send(values, 1, block, 1, 0, site);
            if (rank == 1) MPI_Waitall(BLOCK_COUNT, requests, MPI_STATUSES_IGNORE);
        } else if (IS_MODE("collective")) {
            delays_write = 0;
            MPI_Ibcast(values, BLOCK_COUNT, block, 0, site, requests);
            delays_write = rank == 0;
            MPI_Wait(requests, MPI_STATUS_IGNORE);
        }
    }
    MPI_Barrier(MPI_COMM_WORLD);
    return finish_test();
}
