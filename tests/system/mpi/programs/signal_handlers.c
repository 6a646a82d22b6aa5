/* A signal handler of rank 0 interrupts its MPI_Send. The arguments name the trigger, and what the handler does. */
#include <signal.h>
#include <sys/mman.h>

#include "check.h"
#include "write_hook.h"

enum { PAGE_LENGTH = 4096 };

static char *guard_page;
static int aborts_job;
static volatile sig_atomic_t has_handler_run;
static __thread int interrupts_write;

/* Its sleep is longer than the test's failure_timeout of 3 s and the 3 s that a declared failure may be late. */
static void handle_signal(int signal_number) {
    static const char line[] = "the handler runs\n";
    (void)!write(STDERR_FILENO, line, sizeof line - 1);
    if (aborts_job) MPI_Abort(MPI_COMM_WORLD, 7);
    sleep(8);
    mprotect(guard_page, PAGE_LENGTH, PROT_READ);
    has_handler_run = 1;
}

static void interrupt_write(void) {
    if (interrupts_write) interrupts_write = 0, raise(SIGUSR1);
}

int main(int argument_count, char **arguments) {
    int has_fault = strcmp(arguments[1], "write") != 0, receiver = strcmp(arguments[1], "local-fault") == 0 ? 1 : 2;
    char *pages = mmap(NULL, 2 * PAGE_LENGTH, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    MPI_Status status = {.MPI_TAG = 0};
    guard_page = pages + PAGE_LENGTH, aborts_job = strcmp(arguments[2], "abort") == 0;
    start_test(MPI_THREAD_SINGLE);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) {
        signal(has_fault ? SIGSEGV : SIGUSR1, handle_signal);
        /* The second half of the message is unreadable. */
        if (has_fault) CHECK(mprotect(guard_page, PAGE_LENGTH, PROT_NONE) == 0);
        /* Another thread may write a message instead. */
        for (interrupts_write = !has_fault; !has_handler_run; usleep(10000))
            MPI_Send(guard_page - 8, 16, MPI_BYTE, receiver, 0, MPI_COMM_WORLD);
        MPI_Send(NULL, 0, MPI_BYTE, receiver, 1, MPI_COMM_WORLD);
    }
    while (rank == receiver && status.MPI_TAG == 0) MPI_Recv(pages, 16, MPI_BYTE, 0, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
    MPI_Barrier(MPI_COMM_WORLD);
    return finish_test();
}
