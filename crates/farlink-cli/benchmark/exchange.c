/* The coupled exchange as a plain MPI program. It uses only the MPI standard and POSIX.
 *
 *     farlink bench --ranks 48 --save-plan plan.txt
 *     mpicc -O2 -o exchange exchange.c
 *     mpirun -np 96 ./exchange [OPTIONS] plan.txt [RESULT_FILE]
 *
 * The plan lists the messages of one exchange. Payloads are generated before each exchange and compared bit for bit
 * after it. Rank 0 prints one line for each exchange, and writes all measurements as JSON to RESULT_FILE.
 * The exit status is 0 only if every message verified.
 *
 * Times come from CLOCK_REALTIME: across machines, they are only as exact as the synchronization of the clocks.
 * A blocking MPI call may spin, so the barriers test their requests and sleep in between. Several ranks can then share a
 * core with each other and with a link emulator.
 */
#define _POSIX_C_SOURCE 200809L

#include <fcntl.h>
#include <getopt.h>
#include <inttypes.h>
#include <limits.h>
#include <math.h>
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <time.h>

/* Each part uses the earlier ones. They are included so that the program builds from one file name. */
#include "support.h"
#include "calls.h"
#include "plan.h"
#include "payload.h"
#include "transfer.h"

/* Ranks that have finished wait in the barrier while the others are still being timed. */
#define BARRIER_POLL_INTERVAL_NS 20000000
#define LEAD_TIME_NS 200000000

/* What each rank measures in each exchange. */
enum cost {
    MPI_CALL_CPU_NS, LIBRARY_THREAD_CPU_NS, SLEEP_CPU_NS, IDLE_POLL_CPU_NS, PAGE_FAULTS,
    COMPUTATION_CPU_NS, POSTING_NS, PREEMPTION_NS, WAITING_NS, LAST_POST_NS, COMPLETION_NS, PAYLOAD_BYTES, COST_COUNT
};
static const char *const COST_NAMES[COST_COUNT] = {
    "mpi_call_cpu_ns", "library_thread_cpu_ns", "sleep_cpu_ns", "idle_poll_cpu_ns", "page_faults",
    "computation_cpu_ns", "posting_ns", "preemption_ns", "waiting_ns", "last_post_ns", "completion_ns", "payload_bytes",
};

static MPI_Comm coordination; /* keeps the barrier's messages apart from the plan's */

static void wait_sleeping(int count, MPI_Request *requests) {
    for (int index = 0, is_complete; index < count; index += is_complete) {
        MPI_Test(&requests[index], &is_complete, MPI_STATUS_IGNORE);
        if (!is_complete) sleep_until(read_clock() + BARRIER_POLL_INTERVAL_NS);
    }
}

/* A barrier that sleeps. It returns a common time in the near future, which is not before rank 0's `earliest_ns`. */
static int64_t wait_for_all_ranks(int64_t earliest_ns) {
    int64_t time_ns = 0;
    MPI_Request *requests = allocate_array(rank_count, sizeof *requests);
    if (rank == 0) {
        for (int peer = 1; peer < rank_count; peer++) MPI_Irecv(NULL, 0, MPI_BYTE, peer, 0, coordination, &requests[peer]);
        wait_sleeping(rank_count - 1, requests + 1);
        time_ns = read_clock() + LEAD_TIME_NS + plan.round_trip_ns;
        if (time_ns < earliest_ns) time_ns = earliest_ns;
        for (int peer = 1; peer < rank_count; peer++)
            MPI_Isend(&time_ns, 1, MPI_INT64_T, peer, 1, coordination, &requests[peer]);
        wait_sleeping(rank_count - 1, requests + 1);
    } else {
        MPI_Irecv(&time_ns, 1, MPI_INT64_T, 0, 1, coordination, &requests[0]);
        MPI_Isend(NULL, 0, MPI_BYTE, 0, 0, coordination, &requests[1]);
        wait_sleeping(2, requests);
    }
    free(requests);
    return time_ns;
}

/* Adds `sign` times the page faults of the process, and the processor time of all threads but the calling one. */
static void add_process_costs(int64_t *costs, int sign) {
    struct rusage usage;
    getrusage(RUSAGE_SELF, &usage);
    costs[PAGE_FAULTS] += sign * (usage.ru_minflt + usage.ru_majflt);
    int64_t own_cpu_ns = read_nanoseconds(CLOCK_THREAD_CPUTIME_ID);
    costs[LIBRARY_THREAD_CPU_NS] += sign * (read_nanoseconds(CLOCK_PROCESS_CPUTIME_ID) - own_cpu_ns);
}

/* Runs an exchange and the barrier after it. The library's threads count until all ranks have finished. */
static int64_t measure_exchange(int64_t *costs) {
    current.thread_cpu_ns = current.sleep_cpu_ns = current.idle_poll_cpu_ns = 0;
    current.computation_end_ns = current.computation_cpu_ns = current.last_post_ns = 0;
    add_process_costs(costs, -1);
    int64_t main_cpu_ns = -read_nanoseconds(CLOCK_THREAD_CPUTIME_ID), main_sleep_cpu_ns = -sleep_cpu_ns;
    int64_t duration_ns = run_exchange();
    main_cpu_ns += read_nanoseconds(CLOCK_THREAD_CPUTIME_ID);
    costs[SLEEP_CPU_NS] = main_sleep_cpu_ns + sleep_cpu_ns + current.sleep_cpu_ns;
    costs[MPI_CALL_CPU_NS] = main_cpu_ns + current.thread_cpu_ns - costs[SLEEP_CPU_NS] - current.computation_cpu_ns;
    costs[IDLE_POLL_CPU_NS] = current.idle_poll_cpu_ns;
    if (current.computation_end_ns > 0) {
        costs[COMPUTATION_CPU_NS] = current.computation_cpu_ns;
        costs[POSTING_NS] = current.computation_start_ns - current.start_ns;
        costs[PREEMPTION_NS] = current.computation_end_ns - current.computation_start_ns - current.computation_cpu_ns;
        costs[WAITING_NS] = current.start_ns + duration_ns - current.computation_end_ns;
    }
    costs[LIBRARY_THREAD_CPU_NS] -= current.thread_cpu_ns;
    wait_for_all_ranks(0);
    add_process_costs(costs, 1);
    costs[LAST_POST_NS] = current.last_post_ns;
    costs[COMPLETION_NS] = duration_ns;
    FOR_EACH_OPERATION(operation) costs[PAYLOAD_BYTES] += (int64_t)operation->value_count * sizeof *operation->values;
    return duration_ns;
}

static void write_array(FILE *file, const char *name, const int64_t *values, size_t count) {
    fprintf(file, "\"%s\": [", name);
    for (size_t index = 0; index < count; index++) fprintf(file, "%s%" PRId64, index ? ", " : "", values[index]);
    fprintf(file, "], ");
}

static void write_costs(FILE *file, const int64_t *costs) {
    for (int cost = 0; cost < COST_COUNT; cost++) fprintf(file, "%s\"%s\": %" PRId64, cost ? ", " : "", COST_NAMES[cost], costs[cost]);
}

/* Writes the costs of each rank, and their sums. */
static void write_exchange(FILE *file, int64_t duration_ns, const int64_t *rank_costs, const int64_t *control_times_ns) {
    fprintf(file, "{");
    write_array(file, "control_latency_ns", control_times_ns, plan.control_count);
    write_array(file, "control_send_delay_ns", control_times_ns + plan.control_count, plan.control_count);
    int64_t sums[COST_COUNT] = {0};
    fprintf(file, "\"ranks\": [");
    for (const int64_t *costs = rank_costs; costs < rank_costs + rank_count * COST_COUNT; costs += COST_COUNT) {
        for (int cost = 0; cost < COST_COUNT; cost++) sums[cost] += costs[cost];
        fprintf(file, costs == rank_costs ? "{" : "}, {");
        write_costs(file, costs);
    }
    fprintf(file, "}], ");
    write_costs(file, sums);
    int64_t monotonic_start_ns = current.start_ns - read_clock() + read_nanoseconds(CLOCK_MONOTONIC);
    fprintf(file, ", \"monotonic_start_ns\": %" PRId64 ", \"duration_ns\": %" PRId64 "}", monotonic_start_ns, duration_ns);
}

/* Runs all exchanges, and returns how many messages this rank verified. Rank 0 writes each exchange to `file`. */
static int64_t run_exchanges(FILE *file) {
    int64_t *own_control_times_ns = allocate_array(2 * (size_t)plan.control_count, sizeof(int64_t));
    int64_t *control_times_ns = allocate_array(2 * (size_t)plan.control_count, sizeof(int64_t));
    int64_t *rank_costs = allocate_array((size_t)rank_count * COST_COUNT, sizeof(int64_t));
    current.latencies_ns = own_control_times_ns;
    current.send_delays_ns = own_control_times_ns + plan.control_count;
    int64_t verified_count = 0, earliest_start_ns = 0;
    for (int exchange = 0; exchange < plan.exchange_count; exchange++) {
        prepare_buffers(exchange);
        for (int index = 0; index < LIST_COUNT; index++) reset_list(&plan.lists[index]);
        current.start_ns = wait_for_all_ranks(earliest_start_ns);
        int64_t own_costs[COST_COUNT] = {0}, own_duration_ns = measure_exchange(own_costs), duration_ns;
        earliest_start_ns = read_clock() + plan.idle_ns;

        MPI_Allreduce(&own_duration_ns, &duration_ns, 1, MPI_INT64_T, MPI_MAX, coordination);
        MPI_Gather(own_costs, COST_COUNT, MPI_INT64_T, rank_costs, COST_COUNT, MPI_INT64_T, 0, coordination);
        MPI_Reduce(own_control_times_ns, control_times_ns, 2 * plan.control_count, MPI_INT64_T, MPI_SUM, 0, coordination);
        if (rank == 0) fprintf(stderr, "Exchange %d of %d: %.3f s\n", exchange + 1, plan.exchange_count, duration_ns * 1e-9);
        if (file && exchange > 0) fprintf(file, ", ");
        if (file) write_exchange(file, duration_ns, rank_costs, control_times_ns);
        /* Every rank verifies a broadcast, which counts once, at its destination in the plan. */
        FOR_EACH_OPERATION(operation)
            if (!operation->is_send) verified_count += verify_payload(operation, exchange) - (operation->destination != rank);
    }
    return verified_count;
}

/* Everything between MPI_Init and MPI_Finalize. Returns the exit status. */
static int run_plan(void) {
    is_waiting_for_launcher = 0;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    MPI_Comm_dup(MPI_COMM_WORLD, &coordination);
    read_plan(options.plan_path);
    create_communicators();
    MPI_Barrier(coordination);

    FILE *file = NULL;
    if (rank == 0 && options.result_path) {
        require_condition((file = fopen(options.result_path, "w")) != NULL, "cannot create the result file");
        fprintf(file, "{\"exchanges\": [");
    }
    int64_t own_verified_count = run_exchanges(file), verified_count;
    wait_for_all_ranks(0);
    MPI_Allreduce(&own_verified_count, &verified_count, 1, MPI_INT64_T, MPI_SUM, coordination);
    int64_t expected_count = (int64_t)plan.message_count * plan.exchange_count;
    if (rank == 0) fprintf(stderr, "%" PRId64 " of %" PRId64 " messages verified\n", verified_count, expected_count);
    if (file) {
        fprintf(file, "], \"verified_message_count\": %" PRId64 "}\n", verified_count);
        require_condition(fclose(file) == 0, "cannot write the result file");
    }
    FOR_EACH_OPERATION(operation) if (operation->is_strided) MPI_Type_free(&operation->type);
    is_waiting_for_launcher = 1;
    return verified_count != expected_count;
}

int main(int argument_count, char **arguments) {
    int has_valid_options = parse_options(argument_count, arguments);
    int thread_level = initialize_mpi(options.has_threads ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE);
    require_condition(has_valid_options, USAGE);
    require_condition(!options.has_threads || thread_level == MPI_THREAD_MULTIPLE, "--threads needs MPI_THREAD_MULTIPLE");
    int status = run_plan();
    finalize_mpi();
    return status;
}
