/* Each rank sees only its own signal handlers, and gets the signals that interrupt its MPI calls as it does natively. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <execinfo.h>
#include <setjmp.h>
#include <signal.h>

#include "check.h"
#include "write_hook.h"

enum { QUEUED_COUNT = 3, MAX_FRAME_COUNT = 128 };

static volatile sig_atomic_t call_count, sample_count, value_count, values[QUEUED_COUNT];
static __thread int interrupts_write;
static sigjmp_buf recovery_point;

static void count_call(int signal_number) { call_count++; }

static void count_sample(int signal_number) { sample_count++; }

static void record_value(int signal_number, siginfo_t *info, void *context) { values[value_count++] = info->si_value.sival_int; }

static void save_on_signal(int signal_number) { write_checkpoint(); }

static struct sigaction get_action(int signal_number) {
    struct sigaction action;
    CHECK(sigaction(signal_number, NULL, &action) == 0);
    return action;
}

static void interrupt_write(void) {
    if (!interrupts_write) return;
    interrupts_write = 0, raise(SIGUSR1);
    for (int value = 1; value <= QUEUED_COUNT; value++) {
        siginfo_t info = {.si_signo = SIGRTMIN, .si_code = SI_QUEUE};
        info.si_value.sival_int = value;
        syscall(SYS_rt_tgsigqueueinfo, getpid(), syscall(SYS_gettid), SIGRTMIN, &info);
    }
    /* A profiler's handler runs at once, and must not release the postponed ones. */
    raise(SIGPROF);
    CHECK(sample_count == 1 && call_count == 0 && value_count == 0);
}

static void check_actions(void) {
    struct sigaction previous = get_action(SIGUSR2);
    CHECK(previous.sa_handler == count_call && !(previous.sa_flags & SA_SIGINFO));
    CHECK(signal(SIGUSR2, SIG_IGN) == count_call && signal(SIGUSR2, save_on_signal) == SIG_IGN);
    CHECK(sigaction(SIGUSR2, &previous, &previous) == 0 && previous.sa_handler == save_on_signal);
    CHECK(raise(SIGUSR2) == 0 && call_count == 1);
    CHECK(sigaction(SIGKILL, &previous, NULL) == -1 && signal(-1, count_call) == SIG_ERR && signal(1000, count_call) == SIG_ERR);
    call_count = 0;
}

static void interrupt_send(void) {
    signal(SIGPROF, count_sample);
    sigaction(SIGUSR1, &(struct sigaction){.sa_handler = count_call, .sa_flags = SA_RESETHAND | SA_NODEFER}, NULL);
    sigaction(SIGRTMIN, &(struct sigaction){.sa_sigaction = record_value, .sa_flags = SA_SIGINFO}, NULL);
    CHECK(get_action(SIGRTMIN).sa_sigaction == record_value && get_action(SIGRTMIN).sa_flags & SA_SIGINFO);
    /* Another thread may write a message instead. */
    for (interrupts_write = 1; interrupts_write; usleep(10000)) MPI_Send(NULL, 0, MPI_BYTE, 2, 0, MPI_COMM_WORLD);
    CHECK(call_count == 1 && get_action(SIGUSR1).sa_handler == SIG_DFL && !(get_action(SIGUSR1).sa_flags & SA_SIGINFO));
    sigaction(SIGUSR1, &(struct sigaction){.sa_handler = SIG_DFL, .sa_flags = SA_SIGINFO}, NULL);
    CHECK(get_action(SIGUSR1).sa_flags & SA_SIGINFO);
    CHECK(value_count == QUEUED_COUNT && values[0] == 1 && values[1] == 2 && values[2] == 3);
    MPI_Send(NULL, 0, MPI_BYTE, 2, 1, MPI_COMM_WORLD);
}

/* Rank 3 ends the wait of rank 1 only after the handler has run inside it. */
static void interrupt_wait(void) {
    if (rank == 1) signal(SIGALRM, save_on_signal), ualarm(100000, 0), MPI_Recv(NULL, 0, MPI_BYTE, 3, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    while (rank == 3 && access("checkpoint-1", F_OK) != 0) usleep(1000);
    if (rank == 3) MPI_Send(NULL, 0, MPI_BYTE, 1, 0, MPI_COMM_WORLD);
}

static int is_in_native_library(void) {
    void *frames[MAX_FRAME_COUNT];
    Dl_info info;
    for (int index = backtrace(frames, MAX_FRAME_COUNT); index-- > 0;)
        if (dladdr(frames[index], &info) && (strstr(info.dli_fname, "/libmpi") || strstr(info.dli_fname, "/libopen-pal"))) return 1;
    return 0;
}

/* UCX asserts in the next call if a jump has left its progress loop. */
static void jump_from_handler(int signal_number) {
    if (!is_in_native_library()) siglongjmp(recovery_point, 1);
    ualarm(10000, 0);
}

/* Only the handler ends this probe. Later handlers must run at once. */
static void jump_from_wait(void) {
    /* The first backtrace loads a library. */
    CHECK(!is_in_native_library());
    signal(SIGALRM, jump_from_handler);
    if (!sigsetjmp(recovery_point, 1)) ualarm(100000, 0), MPI_Probe(3, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE), CHECK(0);
    CHECK(raise(SIGUSR2) == 0 && call_count == 1);
}

int main(void) {
    MPI_Status status = {.MPI_TAG = 0};
    signal(SIGUSR2, count_call);
    start_test(MPI_THREAD_SINGLE);
    check_actions();
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) interrupt_send();
    interrupt_wait();
    if (rank == 1) jump_from_wait();
    while (rank == 2 && status.MPI_TAG == 0) MPI_Recv(NULL, 0, MPI_BYTE, 0, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
    MPI_Barrier(MPI_COMM_WORLD);
    return finish_test();
}
