/* One exchange, with each way of waiting. */

#define CONTROL_TAG 0
/* Between two readings of the clock: about 50 microseconds. */
#define COMPUTATION_STEP_COUNT 10000

static communicator_handle communicators[MATCHING_COUNT];

/* The running exchange. The arrays have an element for each control message of the plan. */
static struct {
    int64_t start_ns, computation_start_ns, computation_end_ns, computation_cpu_ns, *latencies_ns, *send_delays_ns;
    int64_t last_post_ns;     /* from the start until the last bulk operation was posted */
    int64_t idle_poll_cpu_ns; /* of the passes that neither post nor complete an operation */
    _Atomic int64_t thread_cpu_ns, sleep_cpu_ns; /* of the threads for small messages */
} current;

static void create_communicators(void) {
    for (int matching = 0; matching < MATCHING_COUNT; matching++) {
        MPI_Comm communicator = MPI_COMM_WORLD;
        if (options.has_wildcards && matching != EXACT) MPI_Comm_dup(MPI_COMM_WORLD, &communicator);
        communicators[matching] = CONVERT_HANDLE(Comm, communicator);
    }
    plan.lists[BULK_LIST].probe_communicator = communicators[PROBED];
    plan.lists[BULK_LIST].probe_tag = MPI_ANY_TAG;
    plan.lists[SMALL_RECEIVE_LIST].probe_communicator = communicators[EXACT];
    plan.lists[SMALL_RECEIVE_LIST].probe_tag = CONTROL_TAG;
}

static int is_probed_receive(const struct operation *operation) { return operation->matching == PROBED && !operation->is_send; }

static void reset_list(struct operation_list *list) {
    list->due_count = list->posted_count = list->complete_count = list->probed_count = list->sent_count = 0;
    for (int index = list->count - 1; index >= 0; index--) {
        struct operation *operation = &list->operations[index];
        list->requests[index] = CONVERT_HANDLE(Request, MPI_REQUEST_NULL);
        operation->is_posted = 0;
        if (!is_probed_receive(operation)) continue;
        operation->next_from_source = list->next_probed[operation->source];
        list->next_probed[operation->source] = operation;
    }
}

static int64_t get_time_since_schedule(const struct operation *operation) {
    return read_clock() - current.start_ns - operation->send_offset_ns;
}

static void post_operation(struct operation_list *list, struct operation *operation) {
    int peer = operation->is_send ? operation->destination : operation->matching == ANY_SOURCE ? MPI_ANY_SOURCE : operation->source;
    int tag = !operation->is_send && operation->matching == ANY_TAG ? MPI_ANY_TAG : operation->tag;
    if (operation->is_send && operation->kind == CONTROL)
        current.send_delays_ns[operation->control_index] = get_time_since_schedule(operation);
    int count = operation->is_strided ? 1 : operation->value_count;
    type_handle type = CONVERT_HANDLE(Type, operation->type);
    communicator_handle communicator = communicators[operation->kind == BULK ? operation->matching : EXACT];
    if (is_broadcast(operation)) {
        MPI_Bcast(operation->values, count, operation->type, operation->source, MPI_COMM_WORLD);
        list->sent_count++;
    } else if (operation->is_send && operation->kind == BULK && options.has_blocking_sends) {
        send_blocking(operation->values, count, type, peer, tag, communicator);
        list->sent_count++;
    } else {
        start_transfer(operation->is_send, operation->values, count, type, peer, tag, communicator,
                       &list->requests[operation - list->operations]);
    }
    operation->is_posted = 1;
    if (++list->posted_count == list->count && list == &plan.lists[BULK_LIST]) current.last_post_ns = read_clock() - current.start_ns;
}

/* Returns the time at which the next operation is due, or INT64_MAX. */
static int64_t post_due_operations(struct operation_list *list) {
    for (int64_t now_ns = 0; list->due_count < list->count; list->due_count++) {
        struct operation *operation = &list->operations[list->due_count];
        int64_t due_ns = current.start_ns + operation->post_offset_ns;
        if (due_ns > now_ns && due_ns > (now_ns = read_clock())) return due_ns;
        if (is_probed_receive(operation))
            list->probed_count++;
        else
            post_operation(list, operation);
    }
    return INT64_MAX;
}

/* Probes once, and returns whether it found a message and posted its receive. One source's messages arrive in the order
 * of the plan. */
static int receive_probed_message(struct operation_list *list, int is_blocking) {
    struct envelope envelope;
    if (!probe_message(is_blocking, list->probe_tag, list->probe_communicator, &envelope)) return 0;
    struct operation *operation = list->next_probed[envelope.source];
    require_condition(operation && operation->tag == envelope.tag && operation->value_count == envelope.value_count,
                      "a probe found a message that is not the next one of its source in the plan");
    list->next_probed[envelope.source] = operation->next_from_source;
    list->probed_count--;
    post_operation(list, operation);
    return 1;
}

static void poll_probes(struct operation_list *list) {
    while (receive_probed_message(list, 0)) {}
}

/* Calls MPI_Testsome or MPI_Waitsome if a request is active. Control latencies count from the scheduled send time. */
static void complete_some(struct operation_list *list, int is_blocking) {
    list->complete_count += list->sent_count;
    list->sent_count = 0;
    if (list->complete_count == list->posted_count) return;
    int count = complete_some_requests(is_blocking, list->count, list->requests, list->completed_indexes, list->statuses);
    list->complete_count += count;
    while (count-- > 0) {
        const struct operation *operation = &list->operations[list->completed_indexes[count]];
        if (operation->kind == CONTROL && !operation->is_send)
            current.latencies_ns[operation->control_index] = get_time_since_schedule(operation);
    }
}

static void poll_bulk_operations(struct operation_list *list) {
    if (list->probed_count > 0) poll_probes(list);
    if (options.wait_method == TESTSOME) {
        complete_some(list, 0);
    } else if (options.wait_method == TESTALL) {
        if (complete_all_requests(0, list->count, list->requests, list->statuses)) list->complete_count = list->posted_count;
    } else {
        /* Only the last completion matters, so the requests are tested in order. */
        while (list->complete_count < list->count && list->operations[list->complete_count].is_posted &&
               test_request(&list->requests[list->complete_count]))
            list->complete_count++;
    }
}

static int is_list_complete(const struct operation_list *list) { return list->complete_count == list->count; }

/* Stands in for a model's time step: once in an exchange, it uses `options.computation_ns` of processor time without an
 * MPI call. */
static void run_computation(void) {
    if (options.computation_ns == 0 || current.computation_end_ns > 0) return;
    current.computation_start_ns = read_clock();
    int64_t start_cpu_ns = read_nanoseconds(CLOCK_THREAD_CPUTIME_ID);
    for (volatile uint64_t state = 1; current.computation_cpu_ns < options.computation_ns;) {
        for (int index = 0; index < COMPUTATION_STEP_COUNT; index++) state = mix_bits(state);
        current.computation_cpu_ns = read_nanoseconds(CLOCK_THREAD_CPUTIME_ID) - start_cpu_ns;
    }
    current.computation_end_ns = read_clock();
}

static int64_t count_posts_and_completions(void) {
    int64_t count = 0;
    for (int index = 0; index < LIST_COUNT; index++) count += plan.lists[index].posted_count + plan.lists[index].complete_count;
    return count;
}

/* Returns the time of the last bulk completion. */
static int64_t run_polling_exchange(void) {
    struct operation_list *bulk = &plan.lists[BULK_LIST];
    struct operation_list *sends = &plan.lists[SMALL_SEND_LIST], *receives = &plan.lists[SMALL_RECEIVE_LIST];
    for (int64_t end_ns = current.start_ns;;) {
        int64_t next_due_ns = INT64_MAX, previous_count = count_posts_and_completions();
        for (int index = LIST_COUNT - 1; index >= 0; index--) {
            int64_t due_ns = post_due_operations(&plan.lists[index]);
            if (due_ns < next_due_ns) next_due_ns = due_ns;
        }
        sleep_until(current.start_ns + plan.compute_ns);
        run_computation();
        if (!is_list_complete(bulk)) {
            poll_bulk_operations(bulk);
            end_ns = read_clock();
        }
        if (options.wait_method != TESTSOME) poll_probes(receives);
        complete_some(receives, 0);
        complete_some(sends, 0);
        if (is_list_complete(bulk) && is_list_complete(sends) && is_list_complete(receives)) return end_ns;
        int64_t next_poll_ns = read_clock() + options.poll_interval_ns;
        int64_t previous_awake_cpu_ns = wake_cpu_ns - sleep_cpu_ns;
        sleep_until(next_poll_ns < next_due_ns ? next_poll_ns : next_due_ns);
        if (count_posts_and_completions() == previous_count)
            current.idle_poll_cpu_ns += wake_cpu_ns - sleep_cpu_ns - previous_awake_cpu_ns;
    }
}

static void post_on_schedule(struct operation_list *list) {
    for (int64_t due_ns; (due_ns = post_due_operations(list)) != INT64_MAX;) sleep_until(due_ns);
}

/* A thread that is blocked in MPI_Waitall cannot keep a schedule, so each list of small messages has a thread. */
static void *run_small_list(void *list) {
    post_on_schedule(list);
    while (!is_list_complete(list)) complete_some(list, 1);
    current.thread_cpu_ns += read_nanoseconds(CLOCK_THREAD_CPUTIME_ID);
    current.sleep_cpu_ns += sleep_cpu_ns;
    return NULL;
}

/* Returns the time of the last bulk completion. */
static int64_t run_blocking_exchange(void) {
    struct operation_list *bulk = &plan.lists[BULK_LIST];
    post_on_schedule(bulk);
    sleep_until(current.start_ns + plan.compute_ns);
    run_computation();
    while (bulk->probed_count > 0) receive_probed_message(bulk, 1);
    complete_all_requests(1, bulk->count, bulk->requests, bulk->statuses);
    return bulk->count > 0 ? read_clock() : current.start_ns;
}

/* Appends a byte to a file, by whose length the testbed times its faults. */
static void increment_exchange_counter(void) {
    FILE *file = fopen(options.exchange_counter_path, "a");
    require_condition(file && fputc('.', file) != EOF && fclose(file) == 0, "cannot append to the exchange counter");
}

/* Runs one exchange from `current.start_ns`, and returns the time until this rank's last bulk operation completed. */
static int64_t run_exchange(void) {
    pthread_t threads[LIST_COUNT];
    int thread_count = 0;
    for (int index = SMALL_SEND_LIST; options.wait_method == WAITALL && index < LIST_COUNT; index++) {
        if (plan.lists[index].count == 0) continue;
        require_condition(options.has_threads, "--wait waitall needs --threads for a plan with small messages");
        int error = pthread_create(&threads[thread_count++], NULL, run_small_list, &plan.lists[index]);
        require_condition(error == 0, "cannot start a thread");
    }
    sleep_until(current.start_ns);
    if (rank == 0 && options.exchange_counter_path) increment_exchange_counter();
    int64_t end_ns = options.wait_method == WAITALL ? run_blocking_exchange() : run_polling_exchange();
    while (thread_count > 0) pthread_join(threads[--thread_count], NULL);
    return (end_ns > current.computation_end_ns ? end_ns : current.computation_end_ns) - current.start_ns;
}
