/* The options of exchange.c, its clocks and its error handling. */

#define LAUNCHER_POLL_INTERVAL_NS 50000000
#define USAGE \
    "usage: exchange [--wait test|testall|testsome|waitall] [--poll-interval-ns N] [--threads] [--wildcards] " \
    "[--derived-types] [--fresh-buffers] [--blocking-sends] [--broadcasts] [--computation-ns N] " \
    "[--exchange-counter FILE] PLAN_FILE [RESULT_FILE]"

enum wait_method { TEST, TESTALL, TESTSOME, WAITALL, WAIT_METHOD_COUNT };

/* `farlink bench --help` describes each. */
static struct {
    int wait_method, has_threads, has_wildcards, has_derived_types, has_fresh_buffers, has_blocking_sends, has_broadcasts;
    int64_t poll_interval_ns, computation_ns;
    const char *plan_path, *result_path, *exchange_counter_path;
} options = {.poll_interval_ns = 250000};

static int rank, rank_count;

/* Returns whether the arguments are valid. */
static int parse_options(int argument_count, char **arguments) {
    const char *method_names[WAIT_METHOD_COUNT] = {"test", "testall", "testsome", "waitall"};
    const struct option long_options[] = {
        {"wait", required_argument, NULL, 'w'},
        {"poll-interval-ns", required_argument, NULL, 'p'},
        {"threads", no_argument, &options.has_threads, 1},
        {"wildcards", no_argument, &options.has_wildcards, 1},
        {"derived-types", no_argument, &options.has_derived_types, 1},
        {"fresh-buffers", no_argument, &options.has_fresh_buffers, 1},
        {"blocking-sends", no_argument, &options.has_blocking_sends, 1},
        {"broadcasts", no_argument, &options.has_broadcasts, 1},
        {"computation-ns", required_argument, NULL, 'c'},
        {"exchange-counter", required_argument, NULL, 'e'},
        {0},
    };
    for (int option; (option = getopt_long(argument_count, arguments, "", long_options, NULL)) != -1;) {
        if (option == '?' || (option == 'p' && sscanf(optarg, "%" SCNd64, &options.poll_interval_ns) != 1)) return 0;
        if (option == 'c' && sscanf(optarg, "%" SCNd64, &options.computation_ns) != 1) return 0;
        if (option == 'e') options.exchange_counter_path = optarg;
        for (int method = 0; option == 'w'; method++) {
            if (method == WAIT_METHOD_COUNT) return 0;
            options.wait_method = method;
            if (strcmp(optarg, method_names[method]) == 0) break;
        }
    }
    if (optind >= argument_count || optind + 2 < argument_count) return 0;
    options.plan_path = arguments[optind];
    options.result_path = arguments[optind + 1];
    return 1;
}

static void require_condition(int condition, const char *message) {
    if (!condition) {
        fprintf(stderr, "exchange: rank %d: %s\n", rank, message);
        MPI_Abort(MPI_COMM_WORLD, 2);
    }
}

static void *allocate_array(size_t count, size_t size) {
    void *array = calloc(count + 1, size);
    require_condition(array != NULL, "out of memory");
    return array;
}

static int64_t read_nanoseconds(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return (int64_t)now.tv_sec * 1000000000 + now.tv_nsec;
}

static int64_t read_clock(void) { return read_nanoseconds(CLOCK_REALTIME); }

/* The processor time that this thread has spent going to sleep and waking up: the program's cost, not MPI's. */
static _Thread_local int64_t sleep_cpu_ns;
/* The thread's processor time at the end of its last sleep. */
static _Thread_local int64_t wake_cpu_ns;

static void sleep_until(int64_t time_ns) {
    if (read_clock() >= time_ns) return;
    struct timespec time = {time_ns / 1000000000, time_ns % 1000000000};
    sleep_cpu_ns -= read_nanoseconds(CLOCK_THREAD_CPUTIME_ID);
    while (read_clock() < time_ns) clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &time, NULL);
    wake_cpu_ns = read_nanoseconds(CLOCK_THREAD_CPUTIME_ID);
    sleep_cpu_ns += wake_cpu_ns;
}

static _Atomic int is_waiting_for_launcher = 1;

/* Replaces the C library's function. In MPI_Init and MPI_Finalize, Open MPI polls with usleep(100) until every rank has
 * arrived. Hundreds of ranks on one machine would starve mpirun and the ranks that they wait for. */
int usleep(unsigned microseconds) {
    int64_t duration_ns = microseconds * INT64_C(1000);
    if (is_waiting_for_launcher && duration_ns < LAUNCHER_POLL_INTERVAL_NS) duration_ns = LAUNCHER_POLL_INTERVAL_NS;
    sleep_until(read_clock() + duration_ns);
    return 0;
}
