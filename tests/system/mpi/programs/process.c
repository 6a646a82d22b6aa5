/* An exchange between the sites, in a process with unusual properties. The first argument selects one. */
#include <signal.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include "check.h"

#ifndef THREAD_LOCAL_SIZE
#define THREAD_LOCAL_SIZE 1
#endif
__thread volatile char workspace[THREAD_LOCAL_SIZE];

enum { MIB = 1 << 20, FIELD_LENGTH = MIB / sizeof(int) };
static int outgoing[FIELD_LENGTH], incoming[FIELD_LENGTH];

/* Uses every thread of the library: wildcards, bulk data, and a collective that finishes in the background. */
static void exchange_fields(void) {
    int peer = (rank + size / 2) % size, sum = 0;
    MPI_Request requests[3];
    for (int index = 0; index < FIELD_LENGTH; index++) outgoing[index] = index + rank;
    MPI_Irecv(incoming, FIELD_LENGTH, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &requests[0]);
    MPI_Isend(outgoing, FIELD_LENGTH, MPI_INT, peer, 0, MPI_COMM_WORLD, &requests[1]);
    MPI_Iallreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD, &requests[2]);
    usleep(20000);
    for (int index = 0; index < 3; index++) MPI_Wait(&requests[index], MPI_STATUS_IGNORE);
    for (int index = 0; index < FIELD_LENGTH; index++) CHECK(incoming[index] == index + peer);
    CHECK(sum == size * (size - 1) / 2);
}

static size_t measure_address_space(void) {
    size_t page_count = 0;
    FILE *file = fopen("/proc/self/statm", "r");
    if (!file || fscanf(file, "%zu", &page_count) != 1) exit(98);
    fclose(file);
    return page_count * sysconf(_SC_PAGESIZE);
}

static void limit_address_space(size_t spare_size) {
    struct rlimit limit = {measure_address_space() + spare_size, measure_address_space() + spare_size};
    if (setrlimit(RLIMIT_AS, &limit) != 0) exit(97);
}

/* The first site sends 96 MiB before the second posts a receive. */
static void send_unexpected_fields(void) {
    enum { FIELD_COUNT = 96 };
    MPI_Request requests[FIELD_COUNT];
    for (int index = 0; index < FIELD_LENGTH; index++) outgoing[index] = rand();
    if (rank >= size / 2) sleep(3);
    for (int index = 0; index < FIELD_COUNT; index++) {
        if (rank == 0) MPI_Isend(outgoing, FIELD_LENGTH, MPI_INT, size / 2, 1, MPI_COMM_WORLD, &requests[index]);
        if (rank == size / 2) MPI_Recv(incoming, FIELD_LENGTH, MPI_INT, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    if (rank == 0) MPI_Waitall(FIELD_COUNT, requests, MPI_STATUSES_IGNORE);
}

/* Runs the shell command `command` with `environment`, from which it removes the launcher's variables. */
static void run_child(const char *command, char **environment) {
    static const char *const prefixes[] = {"OMPI_", "ORTE_", "PRTE_", "PMI", "HYDRA_", "I_MPI_HYDRA", "MPI_LOCAL"};
    char *kept[1024] = {NULL};
    for (int count = 0; *environment && count < 1023; environment++) {
        int is_kept = 1;
        for (size_t index = 0; index < sizeof prefixes / sizeof *prefixes; index++)
            is_kept &= strncmp(*environment, prefixes[index], strlen(prefixes[index])) != 0;
        if (is_kept) kept[count++] = *environment;
    }
    extern char **environ;
    char **own_environment = environ;
    environ = kept;
    int status = system(command);
    environ = own_environment;
    CHECK(status == 0);
}

static volatile sig_atomic_t signal_count;

static void count_signal(int signal_number) { signal_count++; }

/* Asks the site's launcher to pass `signal_number` to its ranks. A duplicate would arrive within the last second. */
static void expect_one_signal(int signal_number) {
    signal_count = 0;
    signal(signal_number, count_signal);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank % (size / 2) == 0) kill(atoi(getenv("LAUNCHER_PID")), signal_number);
    for (int step = 0; step < 3000 && signal_count == 0; step++) usleep(10000);
    for (int step = 0; step < 100; step++) usleep(10000);
    CHECK(signal_count == 1);
}

int main(int argument_count, char **arguments, char **environment) {
    const char *mode = argument_count > 1 ? arguments[1] : "";
    /* An interpreter passes a copy like this one to its children. */
    char *initial_environment[1024] = {NULL};
    for (int index = 0; environment[index] && index < 1023; index++) initial_environment[index] = environment[index];
    workspace[THREAD_LOCAL_SIZE - 1] = 1;
    if (!strcmp(mode, "tool")) {
        MPI_Init(NULL, NULL);
        MPI_Comm_size(MPI_COMM_WORLD, &size);
        printf("tool has %d ranks\n", size);
        return MPI_Finalize();
    }
    if (!strcmp(mode, "limited")) limit_address_space((size_t)atoi(arguments[2]) * MIB);

    start_test(MPI_THREAD_FUNNELED);
    if (!strcmp(mode, "exhausted")) {
        /* This call needs a copy of the field, which is larger than a malloc arena. */
        char *field = calloc(256, MIB);
        limit_address_space(64 * MIB);
        MPI_Sendrecv_replace(field, 256 * MIB, MPI_BYTE, rank ^ 2, 1, rank ^ 2, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    exchange_fields();
    if (!strcmp(mode, "limited") && argument_count > 3) {
        void *model_state = mmap(NULL, (size_t)atoi(arguments[3]) * MIB, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        CHECK(model_state != MAP_FAILED);
        send_unexpected_fields();
    }
    if (!strcmp(mode, "parent") && rank == 0) {
        extern char **environ;
        run_child(arguments[2], environ);
        run_child(arguments[2], initial_environment);
    }
    if (!strcmp(mode, "signals")) expect_one_signal(SIGUSR1), expect_one_signal(SIGALRM);
    if (!strcmp(mode, "overflow")) {
        volatile char *bytes = malloc(rank + 1);
        bytes[rank + 1] = 0;
    }
    MPI_Barrier(MPI_COMM_WORLD);
    return finish_test();
}
