/* The process of rank 0 gets a signal inside a cross-site send. The program has a second thread. */
#include <pthread.h>
#include <signal.h>

#include "check.h"
#include "write_hook.h"

static volatile sig_atomic_t handler_thread_id, has_second_thread;
static __thread int interrupts_write;

static void record_thread(int signal_number) { handler_thread_id = syscall(SYS_gettid); }

/* The sleep lets another thread take the signal. */
static void interrupt_write(void) {
    if (interrupts_write) interrupts_write = 0, kill(getpid(), SIGUSR1), usleep(500000);
}

static void *wait_for_signal(void *argument) { return has_second_thread = 1, pause(), NULL; }

int main(void) {
    pthread_t thread;
    MPI_Status status = {.MPI_TAG = 0};
    start_test(MPI_THREAD_FUNNELED);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) {
        signal(SIGUSR1, record_thread);
        pthread_create(&thread, NULL, wait_for_signal, NULL);
        /* A thread that starts unblocks its signals, and can then take one that Linux has assigned to the main thread. */
        while (!has_second_thread) usleep(1000);
        /* Another thread may write a message instead. */
        for (interrupts_write = 1; !handler_thread_id; usleep(10000)) MPI_Send(NULL, 0, MPI_BYTE, 2, 0, MPI_COMM_WORLD);
        MPI_Send(NULL, 0, MPI_BYTE, 2, 1, MPI_COMM_WORLD);
        printf("the handler has run on %s thread\n", handler_thread_id == getpid() ? "the main" : "another");
    }
    while (rank == 2 && status.MPI_TAG == 0) MPI_Recv(NULL, 0, MPI_BYTE, 0, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
    return finish_test();
}
