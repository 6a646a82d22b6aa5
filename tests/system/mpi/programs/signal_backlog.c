/* A backlog of real-time signals reaches rank 0 during a send. Each must run its handler once, and few may be queued again. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdarg.h>

#include "check.h"
#include "write_hook.h"

/* Farlink postpones up to MAX_STORED_COUNT signals at a time. */
enum { SIGNAL_COUNT = 600, MAX_STORED_COUNT = 16 };

static volatile sig_atomic_t queued_count, call_counts[SIGNAL_COUNT];
static __thread int interrupts_write;

/* This replaces the C library's function, with which Farlink queues a postponed signal again. */
long syscall(long number, ...) {
    static long (*next)(long, ...);
    long words[6];
    va_list list;
    va_start(list, number);
    for (int index = 0; index < 6; index++) words[index] = va_arg(list, long);
    va_end(list);
    if (!next) next = dlsym(RTLD_NEXT, "syscall");
    if (number == SYS_rt_tgsigqueueinfo) queued_count++;
    return next(number, words[0], words[1], words[2], words[3], words[4], words[5]);
}

static void count_call(int signal_number, siginfo_t *info, void *context) {
    call_counts[info->si_value.sival_int] += info->si_code == SI_QUEUE;
}

static void interrupt_write(void) {
    if (!interrupts_write) return;
    interrupts_write = 0;
    sigset_t all, previous;
    sigfillset(&all), pthread_sigmask(SIG_BLOCK, &all, &previous);
    for (int value = 0; value < SIGNAL_COUNT; value++) {
        siginfo_t info = {.si_signo = SIGRTMIN + value % 3, .si_code = SI_QUEUE};
        info.si_value.sival_int = value;
        CHECK(syscall(SYS_rt_tgsigqueueinfo, getpid(), gettid(), info.si_signo, &info) == 0);
    }
    queued_count = 0;
    pthread_sigmask(SIG_SETMASK, &previous, NULL);
}

int main(void) {
    MPI_Status status = {.MPI_TAG = 0};
    struct sigaction action = {.sa_sigaction = count_call, .sa_flags = SA_SIGINFO};
    start_test(MPI_THREAD_SINGLE);
    sigfillset(&action.sa_mask);
    for (int index = 0; index < 3; index++) sigaction(SIGRTMIN + index, &action, NULL);
    if (rank == 0) {
        /* Another thread may write a message instead. */
        for (interrupts_write = 1; interrupts_write; usleep(10000)) MPI_Send(NULL, 0, MPI_BYTE, 2, 0, MPI_COMM_WORLD);
        for (int value = 0; value < SIGNAL_COUNT; value++) CHECK(call_counts[value] == 1);
        printf("%d signals were queued again\n", queued_count), fflush(stdout);
        CHECK(queued_count == MAX_STORED_COUNT);
        MPI_Send(NULL, 0, MPI_BYTE, 2, 1, MPI_COMM_WORLD);
    }
    while (rank == 2 && status.MPI_TAG == 0) MPI_Recv(NULL, 0, MPI_BYTE, 0, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
    return finish_test();
}
