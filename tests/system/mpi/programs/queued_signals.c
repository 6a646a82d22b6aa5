/* Bursts of real-time signals interrupt a send. Each must run its handler once, and a wrong order is printed. */
#define _GNU_SOURCE
#include <pthread.h>
#include <signal.h>

#include "check.h"
#include "write_hook.h"

static volatile sig_atomic_t handled_count, reordered_count;
static int queued_count;
static __thread int burst_length;

static void check_value(int signal_number, siginfo_t *info, void *context) {
    reordered_count += info->si_value.sival_int != handled_count++;
}

static void queue_signal(void) { CHECK(pthread_sigqueue(pthread_self(), SIGRTMIN, (union sigval){.sival_int = queued_count++}) == 0); }

static void change_mask(int how) {
    sigset_t signals;
    sigemptyset(&signals), sigaddset(&signals, SIGRTMIN), pthread_sigmask(how, &signals, NULL);
}

/* The last signal stays in the kernel's queue, as one does that arrives while the stored ones are queued again. */
static void interrupt_write(void) {
    if (!burst_length) return;
    while (--burst_length) queue_signal();
    change_mask(SIG_BLOCK), queue_signal();
}

int main(void) {
    MPI_Status status = {.MPI_TAG = 0};
    start_test(MPI_THREAD_SINGLE);
    sigaction(SIGRTMIN, &(struct sigaction){.sa_sigaction = check_value, .sa_flags = SA_SIGINFO}, NULL);
    for (int length = 2; rank == 0 && length <= 40; length++) {
        /* Another thread may write a message instead. */
        for (burst_length = length; burst_length; usleep(10000)) MPI_Send(NULL, 0, MPI_BYTE, 2, 0, MPI_COMM_WORLD);
        change_mask(SIG_UNBLOCK);
        CHECK(handled_count == queued_count);
    }
    if (reordered_count) puts("a handler has run out of order");
    if (rank == 0) MPI_Send(NULL, 0, MPI_BYTE, 2, 1, MPI_COMM_WORLD);
    while (rank == 2 && status.MPI_TAG == 0) MPI_Recv(NULL, 0, MPI_BYTE, 0, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
    return finish_test();
}
