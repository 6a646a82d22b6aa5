/* The second site dies. Rank 0 then sends rank 1 messages that exceed both budgets, with the call that the argument selects. */
#include "check.h"
#include <signal.h>
#include <sys/mman.h>

#define IS_MODE(name) (strcmp(arguments[1], name) == 0)

enum { LENGTH = 8 << 20, COPY_COUNT = 16 };

static char *values;

static void unprotect_values(int signal_number) { mprotect(values, LENGTH, PROT_READ); }

static long read_resident_bytes(void) {
    long page_count;
    FILE *file = fopen("/proc/self/statm", "r");
    CHECK(fscanf(file, "%*d %ld", &page_count) == 1);
    fclose(file);
    return page_count * sysconf(_SC_PAGESIZE);
}

static int exchange_values(int destination, int source) {
    static char incoming[LENGTH];
    return MPI_Sendrecv(values, LENGTH, MPI_CHAR, destination, 0, incoming, LENGTH, MPI_CHAR, source, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

int main(int argument_count, char **arguments) {
    MPI_Comm site;
    start_test(MPI_THREAD_SINGLE);
    values = mmap(NULL, LENGTH, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    memset(values, 7, LENGTH);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_split(MPI_COMM_WORLD, rank / 2, 0, &site);
    if (rank != 3) MPI_Send(NULL, 0, MPI_INT, 3, 1, MPI_COMM_WORLD);
    for (int source = 0; rank == 3 && source < 3; source++) MPI_Recv(NULL, 0, MPI_INT, source, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    while (rank == 2) pause();
    if (rank == 3) _exit(1);
    CHECK(MPI_Recv(NULL, 0, MPI_INT, 3, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE) != MPI_SUCCESS);

    /* The failed send of this exchange cancels its receive from rank 0. */
    if (rank == 1 && !IS_MODE("copies")) CHECK(exchange_values(3, 0) != MPI_SUCCESS);
    MPI_Barrier(site);
    if (rank == 0 && IS_MODE("copies")) {
        long initial_bytes = read_resident_bytes();
        for (int index = 0; index < COPY_COUNT; index++) CHECK(exchange_values(1, 3) != MPI_SUCCESS);
        long added_bytes = read_resident_bytes() - initial_bytes;
        printf("the sender has grown by %ld MiB\n", added_bytes >> 20);
        if (added_bytes > COPY_COUNT * LENGTH / 2) puts("the copies exceed the budgets");
        fflush(stdout);
    } else if (rank == 0) {
        /* The kernel cannot read this buffer, so Farlink stages it like device memory. */
        if (IS_MODE("staged")) signal(SIGSEGV, unprotect_values), mprotect(values, LENGTH, PROT_NONE);
        if (IS_MODE("plain")) MPI_Send(values, LENGTH, MPI_CHAR, 1, 0, MPI_COMM_WORLD);
        else CHECK(exchange_values(1, 3) != MPI_SUCCESS);
    }
    MPI_Barrier(site);
    if (rank == 1 && IS_MODE("staged")) {
        memset(values, 0, LENGTH);
        CHECK(MPI_Recv(values, LENGTH, MPI_CHAR, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE) == MPI_SUCCESS);
        for (int index = 0; index < LENGTH; index++) CHECK(values[index] == 7);
    }
    write_checkpoint();
    MPI_Barrier(site);
    return MPI_Finalize() != MPI_SUCCESS;
}
