/* Correct programs that hang, crash or exceed a bound. The first argument names the case. With the second argument
 * "control", the case omits its trigger. */
#include <pthread.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include "check.h"

enum { HANG_TIMEOUT_SECONDS = 4, PAGE_LENGTH = 4096 };

static int is_control;

static void write_line(const char *line) { (void)!write(STDERR_FILENO, line, strlen(line)); }

static const char *hang_report;

static void report_hang(int signal_number) {
    write_line(hang_report);
    _exit(3);
}

/* Prints `report` and exits, unless alarm(0) follows within HANG_TIMEOUT_SECONDS. A control has no timeout. */
static void start_hang_timer(const char *report) {
    hang_report = report;
    signal(SIGALRM, report_hang);
    alarm(is_control ? 0 : HANG_TIMEOUT_SECONDS);
}

static long read_resident_bytes(void) {
    long total_page_count, resident_page_count;
    FILE *file = fopen("/proc/self/statm", "r");
    CHECK(fscanf(file, "%ld %ld", &total_page_count, &resident_page_count) == 2);
    fclose(file);
    return resident_page_count * sysconf(_SC_PAGESIZE);
}

static char *guard_page;

/* Rank 0 sends 16 bytes to rank 2, whose second half is unreadable. So `handler` interrupts MPI_Send. */
static void send_with_page_fault(void (*handler)(int)) {
    char *pages = mmap(NULL, 2 * PAGE_LENGTH, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    guard_page = pages + PAGE_LENGTH;
    if (rank == 0) {
        CHECK(mprotect(guard_page, PAGE_LENGTH, PROT_NONE) == 0);
        signal(SIGSEGV, handler);
        if (is_control) raise(SIGSEGV);
        MPI_Send(guard_page - 8, 16, MPI_BYTE, 2, 0, MPI_COMM_WORLD);
    }
    if (rank == 2) MPI_Recv(pages, 16, MPI_BYTE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Barrier(MPI_COMM_WORLD);
}

/* It takes longer than the test's failure_timeout of 3 s and the 3 s that a verdict may be late. */
static void write_long_checkpoint(int signal_number) {
    write_line("the handler runs\n");
    sleep(8);
    mprotect(guard_page, PAGE_LENGTH, PROT_READ);
}

static void abort_job(int signal_number) {
    write_line("the handler runs\n");
    MPI_Abort(MPI_COMM_WORLD, 7);
}

static void run_long_handler(void) { send_with_page_fault(write_long_checkpoint); }

static void run_aborting_handler(void) { send_with_page_fault(abort_job); }

/* The control duplicates the world, where the case splits it. */
static void run_split_error(void) {
    enum { MAX_COMM_COUNT = 1 << 16 };
    static MPI_Comm comms[MAX_COMM_COUNT];
    MPI_Comm result;
    int comm_count = 0;
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
    while (MPI_Comm_dup(MPI_COMM_SELF, &comms[comm_count]) == MPI_SUCCESS) CHECK(++comm_count < MAX_COMM_COUNT);
    write_line("no context id is free\n");
    MPI_Barrier(MPI_COMM_WORLD);
    int code = is_control ? MPI_Comm_dup(MPI_COMM_WORLD, &result) : MPI_Comm_split(MPI_COMM_WORLD, 0, 0, &result);
    CHECK(code != MPI_SUCCESS);
    while (comm_count > 0) MPI_Comm_free(&comms[--comm_count]);
}

static int exchange_within_site(MPI_Comm comm, int key, void *attribute, void *state) {
    write_line("the callback runs\n");
    return MPI_Sendrecv_replace(&key, 1, MPI_INT, rank ^ 1, 0, rank ^ 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

/* MPI_Finalize deletes the attribute. The control attaches it to MPI_COMM_SELF. */
static void run_world_callback(void) {
    int key;
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, exchange_within_site, &key, NULL);
    MPI_Comm_set_attr(is_control ? MPI_COMM_SELF : MPI_COMM_WORLD, key, NULL);
}

static MPI_Comm split_parents[2];

/* World rank `argument` becomes the first member, whose context id determines the native tag. */
static void *split_parent(void *argument) {
    intptr_t first_member = (intptr_t)argument;
    MPI_Comm result;
    MPI_Comm_split(split_parents[first_member], 0, rank != first_member, &result);
    MPI_Barrier(result);
    MPI_Comm_free(&result);
    return NULL;
}

/* Two threads of each rank split different communicators. Whether a round hangs depends on their order. */
static void run_concurrent_splits(void) {
    /* The context ids of consecutive ranks are 2^36 apart, and the native tag is the id modulo 32,749. */
    int earlier_comm_count = (INT64_C(1) << 36) % 32749 + (is_control ? 100 : 0);
    MPI_Group self_group;
    MPI_Comm_group(MPI_COMM_SELF, &self_group);
    for (int index = 0; index < 2; index++) MPI_Comm_dup(MPI_COMM_WORLD, &split_parents[index]);
    for (int index = 0; rank == 0 && index < earlier_comm_count; index++) {
        MPI_Comm comm;
        MPI_Comm_create_group(MPI_COMM_WORLD, self_group, 0, &comm);
        MPI_Comm_free(&comm);
    }
    for (int round = 0; round < (is_control ? 20 : 2000); round++) {
        pthread_t threads[2];
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 0) start_hang_timer("the concurrent splits hang\n");
        for (intptr_t index = 0; index < 2; index++) pthread_create(&threads[index], NULL, split_parent, (void *)index);
        for (int index = 0; index < 2; index++) pthread_join(threads[index], NULL);
        alarm(0);
    }
}

/* MPICH 4.0 has 262,144 request objects. */
static MPI_Request many_requests[300000];

/* Rank 2 receives these messages only after the last MPI_Issend. Most sends then wait for credit, which makes
 * their posting quick. */
static void run_many_sends(void) {
    int send_count = is_control ? 1000 : 300000;
    if (rank == 0) {
        for (int index = 0; index < send_count; index++)
            MPI_Issend(NULL, 0, MPI_INT, 2, 0, MPI_COMM_WORLD, &many_requests[index]);
        MPI_Send(NULL, 0, MPI_INT, 2, 1, MPI_COMM_WORLD);
        for (int index = 0; index < send_count; index++) MPI_Wait(&many_requests[index], MPI_STATUS_IGNORE);
    }
    if (rank == 2) MPI_Recv(NULL, 0, MPI_INT, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int index = 0; rank == 2 && index < send_count; index++)
        MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

static char *stack_end;

static void report_stack_overflow(int signal_number, siginfo_t *information, void *context) {
    int is_overflow = labs((char *)information->si_addr - stack_end) < 1 << 20;
    write_line(is_overflow ? "the stack overflows\n" : "an access outside the stack fails\n");
    _exit(3);
}

/* The control sends on MPI_COMM_SELF. */
static void run_nested_datatype(void) {
    enum { LEVEL_COUNT = 4000 };
    static int outgoing[2 * LEVEL_COUNT], incoming[LEVEL_COUNT];
    static char signal_stack[1 << 16];
    if (rank == 2 && !is_control) MPI_Recv(incoming, LEVEL_COUNT, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (rank != 0) return;
    MPI_Datatype datatype;
    MPI_Type_dup(MPI_INT, &datatype);
    for (int level = 1; level < LEVEL_COUNT; level++) {
        MPI_Datatype members[] = {datatype, MPI_INT};
        MPI_Type_create_struct(2, (int[]){1, 1}, (MPI_Aint[]){0, level * 2 * sizeof(int)}, members, &datatype);
        MPI_Type_free(&members[0]);
    }
    MPI_Type_commit(&datatype);
    struct rlimit stack_limit;
    getrlimit(RLIMIT_STACK, &stack_limit);
    stack_end = (char *)&stack_limit - stack_limit.rlim_cur;
    sigaltstack(&(stack_t){.ss_sp = signal_stack, .ss_size = sizeof signal_stack}, NULL);
    sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = report_stack_overflow, .sa_flags = SA_SIGINFO | SA_ONSTACK}, NULL);
    write_line("the datatype is committed\n");
    if (is_control)
        MPI_Sendrecv(outgoing, 1, datatype, 0, 0, incoming, LEVEL_COUNT, MPI_INT, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE);
    else
        MPI_Send(outgoing, 1, datatype, 2, 0, MPI_COMM_WORLD);
}

/* Rank 1 posts no receive until it has grown by 8 times the test's receive_buffer of 4 MiB, or until a timeout. The
 * sender is rank 0, and in the control rank 2. */
static void run_local_envelopes(void) {
    enum { MESSAGE_COUNT = 120000, GROWTH_THRESHOLD = 32 << 20 };
    int sender = is_control ? 2 : 0;
    long initial_bytes = read_resident_bytes();
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == sender) {
        for (int index = 0; index < MESSAGE_COUNT; index++)
            MPI_Isend(&rank, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, &many_requests[index]);
        for (int index = 0; index < MESSAGE_COUNT; index++) MPI_Wait(&many_requests[index], MPI_STATUS_IGNORE);
    }
    if (rank != 1) return;
    double deadline = MPI_Wtime() + (is_control ? 2 : 30);
    while (read_resident_bytes() - initial_bytes < GROWTH_THRESHOLD && MPI_Wtime() < deadline) usleep(10000);
    if (read_resident_bytes() - initial_bytes >= GROWTH_THRESHOLD) write_line("the receiver exceeds its budget\n");
    for (int index = 0; index < MESSAGE_COUNT; index++)
        MPI_Recv(&(int){0}, 1, MPI_INT, sender, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

static const struct {
    const char *name;
    void (*run_case)(void);
} CASES[] = {
    {"long_handler", run_long_handler},
    {"aborting_handler", run_aborting_handler},
    {"split_error", run_split_error},
    {"world_callback", run_world_callback},
    {"concurrent_splits", run_concurrent_splits},
    {"many_sends", run_many_sends},
    {"nested_datatype", run_nested_datatype},
    {"local_envelopes", run_local_envelopes},
};

int main(int argument_count, char **arguments) {
    is_control = argument_count > 2;
    start_test(strcmp(arguments[1], "concurrent_splits") == 0 ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE);
    MPI_Barrier(MPI_COMM_WORLD);
    size_t index = 0;
    while (strcmp(CASES[index].name, arguments[1]) != 0) CHECK(++index < sizeof CASES / sizeof *CASES);
    CASES[index].run_case();
    return finish_test();
}
