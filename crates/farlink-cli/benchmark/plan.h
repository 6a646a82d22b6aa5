/* Reads the plan file into this rank's lists of sends and receives. */

#define STRIDE_BLOCK_VALUES 8

enum message_kind { BULK, CONTROL, LOCAL };

/* How a receive finds its message. Each has its own communicator for bulk data, so that no wildcard takes another's message. */
enum matching { EXACT, ANY_TAG, ANY_SOURCE, PROBED, MATCHING_COUNT };

enum list_index { BULK_LIST, SMALL_SEND_LIST, SMALL_RECEIVE_LIST, LIST_COUNT };

/* A raw little-endian array [step][field][row][column] of doubles. */
struct field_file {
    const unsigned char *contents;
    uint64_t step_bytes, values_per_field, tile_field_count, *tile_fields;
};

/* A send or a receive of this rank. */
struct operation {
    int kind, source, destination, tag, source_site, value_count;
    int message_index, control_index, is_send, is_strided, matching, is_posted;
    int64_t send_offset_ns, post_offset_ns;
    uint64_t first_value_index, *values;
    MPI_Datatype type;                  /* if is_strided, one element of it covers the buffer */
    struct operation *next_from_source; /* the next probed receive of this list from the same source */
};

struct operation_list {
    int count, due_count, posted_count, complete_count, probed_count;
    int sent_count;               /* blocking calls, which have no request, and which complete_some has not counted */
    struct operation *operations; /* in posting order */
    request_handle *requests;     /* of each operation */
    MPI_Status *statuses;
    int *completed_indexes;       /* the output of MPI_Testsome and MPI_Waitsome */
    struct operation **next_probed; /* for each source */
    int probe_tag;
    communicator_handle probe_communicator;
};

static struct {
    int exchange_count, is_strided, field_file_count, message_count, control_count;
    int64_t idle_ns, compute_ns, round_trip_ns;
    uint64_t key;
    struct field_file *field_files;
    struct operation_list lists[LIST_COUNT];
} plan;

#define FOR_EACH_OPERATION(name) \
    for (struct operation_list *list = plan.lists; list < plan.lists + LIST_COUNT; list++) \
        for (struct operation *name = list->operations; name < list->operations + list->count; name++)

static void read_field_file(FILE *file, struct field_file *fields) {
    char path[4096];
    int count = fscanf(file, " field_file %" SCNu64 " %" SCNu64 " %" SCNu64, &fields->step_bytes,
                       &fields->values_per_field, &fields->tile_field_count);
    require_condition(count == 3, "malformed field_file line in the plan");
    fields->tile_fields = allocate_array(fields->tile_field_count, sizeof(uint64_t));
    for (uint64_t index = 0; index < fields->tile_field_count; index++)
        require_condition(fscanf(file, "%" SCNu64, &fields->tile_fields[index]) == 1, "missing field index in the plan");
    require_condition(fscanf(file, " %4095[^\r\n]", path) == 1, "missing field path in the plan");

    struct stat status;
    int descriptor = open(path, O_RDONLY);
    require_condition(descriptor >= 0 && fstat(descriptor, &status) == 0, "cannot open a field file of the plan");
    require_condition((uint64_t)status.st_size >= fields->step_bytes * plan.exchange_count, "a field file is too short");
    fields->contents = mmap(NULL, status.st_size, PROT_READ, MAP_SHARED, descriptor, 0);
    require_condition(fields->contents != MAP_FAILED, "cannot map a field file of the plan");
}

static int is_broadcast(const struct operation *operation) { return operation->kind == BULK && options.has_broadcasts; }

/* Orders by time, then receives before sends, then as in the plan. Broadcasts have the plan's order at every rank. */
static int compare_operations(const void *left_pointer, const void *right_pointer) {
    const struct operation *left = left_pointer, *right = right_pointer;
    if (is_broadcast(left)) return left->message_index - right->message_index;
    if (left->post_offset_ns != right->post_offset_ns) return left->post_offset_ns < right->post_offset_ns ? -1 : 1;
    return left->is_send != right->is_send ? left->is_send - right->is_send : left->message_index - right->message_index;
}

/* The type has whole blocks with a gap after each, and then the remaining values. */
static MPI_Datatype create_strided_type(int value_count) {
    int block_count = value_count / STRIDE_BLOCK_VALUES;
    int lengths[2] = {1, value_count % STRIDE_BLOCK_VALUES};
    MPI_Aint displacements[2] = {0, (MPI_Aint)block_count * 2 * STRIDE_BLOCK_VALUES * sizeof(double)};
    MPI_Datatype type, types[2] = {MPI_DATATYPE_NULL, MPI_DOUBLE};
    MPI_Type_vector(block_count, STRIDE_BLOCK_VALUES, 2 * STRIDE_BLOCK_VALUES, MPI_DOUBLE, &types[0]);
    MPI_Type_create_struct(2, lengths, displacements, types, &type);
    MPI_Type_commit(&type);
    MPI_Type_free(&types[0]);
    return type;
}

static int choose_matching(const struct operation *operation) {
    if (operation->kind == BULK && options.has_wildcards) return operation->message_index % MATCHING_COUNT;
    int is_control_probed = options.wait_method == TEST || options.wait_method == TESTALL;
    return operation->kind == CONTROL && is_control_probed ? PROBED : EXACT;
}

static void add_operation(struct operation operation, int64_t receive_offset_ns) {
    operation.is_send = operation.source == rank;
    operation.post_offset_ns = operation.is_send ? operation.send_offset_ns : receive_offset_ns;
    operation.is_strided = operation.kind == BULK && (plan.is_strided || options.has_derived_types);
    operation.type = operation.is_strided ? create_strided_type(operation.value_count) : MPI_DOUBLE;
    int small_list_index = operation.is_send ? SMALL_SEND_LIST : SMALL_RECEIVE_LIST;
    struct operation_list *list = &plan.lists[operation.kind == BULK ? BULK_LIST : small_list_index];
    list->operations[list->count++] = operation;
}

static void read_plan(const char *path) {
    FILE *file = fopen(path, "r");
    require_condition(file != NULL, "cannot open the plan file");
    int planned_rank_count;
    int count = fscanf(file,
                       " ranks %d exchanges %d idle_ns %" SCNd64 " compute_ns %" SCNd64 " round_trip_ns %" SCNd64
                       " key %" SCNu64 " is_strided %d field_files %d messages %d",
                       &planned_rank_count, &plan.exchange_count, &plan.idle_ns, &plan.compute_ns, &plan.round_trip_ns,
                       &plan.key, &plan.is_strided, &plan.field_file_count, &plan.message_count);
    require_condition(count == 9, "malformed header in the plan");
    require_condition(planned_rank_count == rank_count, "the size of MPI_COMM_WORLD differs from the plan's rank count");
    plan.field_files = allocate_array(plan.field_file_count, sizeof *plan.field_files);
    for (int index = 0; index < plan.field_file_count; index++) read_field_file(file, &plan.field_files[index]);

    for (int index = 0; index < LIST_COUNT; index++)
        plan.lists[index].operations = allocate_array(plan.message_count, sizeof(struct operation));
    int *any_source_counts = allocate_array(rank_count, sizeof(int));
    uint64_t first_value_index = 0;
    for (int index = 0; index < plan.message_count; index++) {
        struct operation operation = {.message_index = index, .first_value_index = first_value_index};
        uint64_t value_count;
        int64_t receive_offset_ns;
        count = fscanf(file, "%d %d %d %d %d %" SCNu64 " %" SCNd64 " %" SCNd64, &operation.kind, &operation.source,
                       &operation.destination, &operation.tag, &operation.source_site, &value_count,
                       &operation.send_offset_ns, &receive_offset_ns);
        require_condition(count == 8, "malformed message line in the plan");
        require_condition(value_count <= INT_MAX, "a message has more than INT_MAX values");
        require_condition(operation.destination >= 0 && operation.destination < rank_count, "invalid rank in the plan");
        first_value_index += value_count;
        operation.value_count = (int)value_count;
        operation.control_index = plan.control_count;
        plan.control_count += operation.kind == CONTROL;
        operation.matching = choose_matching(&operation);
        /* The tag alone then names the buffer. */
        if (operation.matching == ANY_SOURCE) operation.tag = any_source_counts[operation.destination]++;
        if (operation.source == rank || operation.destination == rank || is_broadcast(&operation))
            add_operation(operation, receive_offset_ns);
    }
    free(any_source_counts);
    fclose(file);
    for (struct operation_list *list = plan.lists; list < plan.lists + LIST_COUNT; list++) {
        qsort(list->operations, list->count, sizeof *list->operations, compare_operations);
        list->requests = allocate_array(list->count, sizeof *list->requests);
        list->statuses = allocate_array(list->count, sizeof *list->statuses);
        list->completed_indexes = allocate_array(list->count, sizeof *list->completed_indexes);
        list->next_probed = allocate_array(rank_count, sizeof *list->next_probed);
    }
}
