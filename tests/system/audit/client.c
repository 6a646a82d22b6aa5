/* The audit's MPI program. It has the lanes of client.rs, and record.rs describes its output.
 * Usage: client SEED MESSAGE_COUNT IS_BULK SITE_SIZE */
#include <fcntl.h>
#include <inttypes.h>
#include <mpi.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { FIELDS, MIXED, WILDCARD, SITE, LATE, CHECKPOINT, WORLD_SUM, SITE_SUM, LANE_COUNT };
enum { WINDOW = 4, MAX_RANK_COUNT = 64, MAX_LENGTH = 1 << 19, INTERVAL_MS = 100, RECEIVE_LAG_MS = 500, ANY = -1 };
static const char *const LANE_NAMES[] = {"fields", "mixed", "wildcard", "site", "late", "site_checkpoint",
                                         "world_sum", "site_sum"};
/* A signaling NaN, a quiet NaN with a payload, -0.0, a denormal and an infinity. */
static const uint64_t SPECIAL_VALUES[] = {0x7ff0000000000001, 0xfff8deadbeef0001, 1ull << 63, 1, 0x7ffull << 52};

typedef struct {
    int is_probing, id, length;
    MPI_Request request;
    uint64_t *values;
} Operation;

/* The sends of a lane to one rank, its receives with one source pattern, or its reductions. */
typedef struct {
    int lane, is_send, peer, next_index, end_index, pending_count, has_failed, received_counts[MAX_RANK_COUNT];
    Operation pending[WINDOW];
} Stream;

static Stream streams[16 * MAX_RANK_COUNT];
static MPI_Comm lanes[LANE_COUNT];
static int stream_count, record_file, next_id, rank, size, site_size, message_count, is_bulk, has_failed;
static uint64_t seed, random_state, start_time;

static uint64_t read_clock(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000000ull + time.tv_nsec;
}

/* One system call writes the line, so the record survives SIGKILL. */
static void write_line(const char *format, ...) {
    char line[MPI_MAX_ERROR_STRING + 256];
    int length = sprintf(line, "%" PRIu64 " ", read_clock());
    va_list arguments;
    va_start(arguments, format);
    length += vsprintf(line + length, format, arguments);
    va_end(arguments);
    for (char *newline; (newline = strchr(line, '\n'));) *newline = ' ';
    line[length++] = '\n';
    if (write(record_file, line, length) != length) abort();
}

static void *write_ticks(void *unused) {
    for (int file = open("/proc/self/schedstat", O_RDONLY);; usleep(20000)) {
        char text[64] = "";
        if (pread(file, text, sizeof text - 1, 0) <= 0) abort();
        write_line("tick %llu 0 0", strtoull(strchr(text, ' '), NULL, 10));
    }
    return unused;
}

static uint64_t draw_random(void) {
    uint64_t value = random_state += 0x9e3779b97f4a7c15;
    value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
    value = (value ^ value >> 27) * 0x94d049bb133111eb;
    return value ^ value >> 31;
}

/* A linear digest of a sum is the sum of the operands' digests. */
static uint64_t compute_digest(int is_linear, const uint64_t *values, int length) {
    uint64_t digest = 0;
    for (int index = 0; index < length; index++) {
        digest = digest * 0x9e3779b97f4a7c15 + values[index];
        if (!is_linear) digest ^= digest >> 29;
    }
    return digest;
}

static int is_site_lane(int lane) { return lane == SITE || lane == CHECKPOINT || lane == SITE_SUM; }
static int get_lane_size(int lane) { return is_site_lane(lane) ? site_size : size; }
static int get_world_rank(int lane, int peer) {
    return peer != ANY && is_site_lane(lane) ? rank - rank % site_size + peer : peer;
}

static void add_stream(int lane, int is_send, int peer, int next_index) {
    int end_index = lane >= WORLD_SUM ? message_count / 5 : message_count * (peer == ANY ? get_lane_size(lane) : 1);
    if (lane == CHECKPOINT) end_index = 3;
    streams[stream_count++] = (Stream){lane, is_send, peer, next_index, end_index};
}

/* Fills the values of a send, and returns its tag. A field is smooth in space and time, so it is compressible. */
static int create_message(const Stream *stream, Operation *operation) {
    int index = stream->next_index, pair = rank * 31 + get_world_rank(stream->lane, stream->peer);
    int is_busy_pair = (pair + seed) % 3 == 0, is_field = index % 4 == 0;
    random_state = seed << 40 | (uint64_t)pair << 24 | stream->lane << 20 | index;
    int tag = draw_random() % 3, scale = 1 << draw_random() % 16, length = scale + draw_random() % scale - 1;
    if (stream->lane == FIELDS) tag = index % 2, length = is_busy_pair ? 20000 : 3001, is_field = 1;
    int is_remote = get_world_rank(stream->lane, stream->peer) / site_size != rank / site_size;
    if (is_bulk && is_remote && stream->lane != FIELDS && index % 8 != 7)
        length = (3 << 14) + draw_random() % (1 << 14), is_field = 0;
    if (stream->lane == MIXED && is_busy_pair && index % 50 == 12) length = MAX_LENGTH - tag, is_field = index > 50;
    uint64_t *values = operation->values = malloc(8 * length + 8);
    for (int position = 0; position < length; position++) {
        double field = pair + 300 + position % 512 / 64.0 + index / 1024.0;
        int offset = position % 997;
        if (offset >= 1 && offset <= 5) values[position] = SPECIAL_VALUES[offset - 1];
        else if (offset && is_field) memcpy(&values[position], &field, 8);
        else values[position] = draw_random();
    }
    operation->length = length;
    return tag;
}

static void record_post(const char *kind, const Stream *stream, int tag, const Operation *operation) {
    write_line("post %d %s %s %d %d %d %" PRIu64, operation->id, kind, LANE_NAMES[stream->lane],
               get_world_rank(stream->lane, stream->peer), tag, 8 * operation->length,
               compute_digest(stream->lane >= WORLD_SUM, operation->values, operation->length));
}

static void finish_operation(Stream *stream, Operation *operation, int error, MPI_Status *status) {
    int length = operation->length, source = 0, tag = 0;
    if (error) {
        char text[MPI_MAX_ERROR_STRING];
        MPI_Error_string(error, text, &length);
        write_line("fail %d %s", operation->id, text);
        has_failed = stream->has_failed = 1;
    } else {
        if (!stream->is_send) {
            MPI_Get_count(status, MPI_DOUBLE, &length);
            stream->received_counts[status->MPI_SOURCE]++;
            source = get_world_rank(stream->lane, status->MPI_SOURCE), tag = status->MPI_TAG;
        }
        write_line("done %d %d %d %d %" PRIu64, operation->id, source, tag, 8 * length,
                   compute_digest(stream->lane >= WORLD_SUM, operation->values, length));
    }
    if (operation->values) explicit_bzero(operation->values, 8 * operation->length);
    free(operation->values);
}

static void post_operation(Stream *stream) {
    Operation operation = {.id = next_id++, .request = MPI_REQUEST_NULL};
    MPI_Comm communicator = lanes[stream->lane];
    MPI_Request *request = &operation.request;
    int index = stream->next_index, peer = stream->peer, error = MPI_SUCCESS;
    if (stream->lane >= WORLD_SUM) {
        operation.length = index % 4 == 2 ? 70000 : 3;
        operation.values = malloc(8 * operation.length);
        for (int position = 0; position < operation.length; position++) operation.values[position] = draw_random() >> 8;
        record_post("sum", stream, ANY, &operation);
        error = MPI_Iallreduce(MPI_IN_PLACE, operation.values, operation.length, MPI_UINT64_T, MPI_SUM, communicator,
                               request);
    } else if (stream->is_send) {
        int tag = create_message(stream, &operation), is_synchronous = stream->lane != LATE && index % 7 == 3;
        record_post(is_synchronous ? "synchronous_send" : "send", stream, tag, &operation);
        if (stream->lane == LATE) error = MPI_Bsend(operation.values, operation.length, MPI_DOUBLE, peer, tag, communicator);
        else error = (is_synchronous ? MPI_Issend : MPI_Isend)(operation.values, operation.length, MPI_DOUBLE, peer, tag,
                                                               communicator, request);
    } else {
        int tag = stream->lane == FIELDS ? index % 2 : ANY;
        int capacity = stream->lane == MIXED && index % 50 == 12 ? MAX_LENGTH : 1 << 16;
        record_post("receive", stream, tag, &operation);
        operation.values = malloc(8 * capacity);
        operation.is_probing = stream->lane == LATE;
        if (!operation.is_probing)
            error = MPI_Irecv(operation.values, capacity, MPI_DOUBLE, peer == ANY ? MPI_ANY_SOURCE : peer,
                              tag == ANY ? MPI_ANY_TAG : tag, communicator, request);
    }
    stream->next_index++;
    if (error) finish_operation(stream, &operation, error, NULL);
    else stream->pending[stream->pending_count++] = operation;
}

static int test_operation(const Stream *stream, Operation *operation, int *is_complete, MPI_Status *status) {
    if (operation->is_probing) {
        MPI_Message message;
        int is_found, length;
        int error = MPI_Improbe(stream->peer, MPI_ANY_TAG, lanes[stream->lane], &is_found, &message, status);
        if (error || !is_found) return error;
        MPI_Get_count(status, MPI_DOUBLE, &length);
        operation->is_probing = 0;
        if ((error = MPI_Imrecv(operation->values, length, MPI_DOUBLE, &message, &operation->request))) return error;
    }
    return MPI_Test(&operation->request, is_complete, status);
}

/* Tests the newest operation first, so that the record has an older one later only if it really completed later. */
static void test_stream(Stream *stream) {
    int errors[WINDOW], is_complete[WINDOW] = {0}, count = stream->pending_count;
    MPI_Status statuses[WINDOW];
    for (int index = count - 1; index >= 0; index--)
        errors[index] = test_operation(stream, &stream->pending[index], &is_complete[index], &statuses[index]);
    stream->pending_count = 0;
    for (int index = 0; index < count; index++) {
        Operation *operation = &stream->pending[index];
        if (errors[index] || is_complete[index]) finish_operation(stream, operation, errors[index], &statuses[index]);
        else stream->pending[stream->pending_count++] = *operation;
    }
}

static int is_operation_due(const Stream *stream) {
    int is_late_receive = stream->lane == LATE && !stream->is_send, is_sum = stream->lane >= WORLD_SUM;
    if (stream->next_index >= stream->end_index || stream->pending_count == (is_late_receive || is_sum ? 1 : WINDOW))
        return 0;
    if (!stream->is_send && !is_late_receive && !stream->has_failed) return 1;
    uint64_t due_ms = stream->next_index * INTERVAL_MS * (is_sum ? 5 : 1) + is_late_receive * RECEIVE_LAG_MS;
    return read_clock() >= start_time + due_ms * 1000000;
}

/* Returns whether the stream has more work. */
static int advance_stream(Stream *stream) {
    test_stream(stream);
    /* A failed wildcard is replaced by one stream for each source, so that the other pairs continue. */
    if (stream->peer == ANY && !stream->is_send && stream->has_failed) {
        if (stream->pending_count) return 1;
        for (int source = 0; source < get_lane_size(stream->lane); source++)
            add_stream(stream->lane, 0, source, stream->received_counts[source]);
        return stream->has_failed = stream->end_index = 0;
    }
    for (int count = 0; count < WINDOW && is_operation_due(stream); count++) post_operation(stream);
    return stream->pending_count || stream->next_index < stream->end_index;
}

static void create_streams(void) {
    MPI_Comm site;
    MPI_Comm_split(MPI_COMM_WORLD, rank / site_size, 0, &site);
    for (int lane = 0; lane < LANE_COUNT; lane++) {
        MPI_Comm_dup(is_site_lane(lane) ? site : MPI_COMM_WORLD, &lanes[lane]);
        MPI_Comm_set_errhandler(lanes[lane], MPI_ERRORS_RETURN);
        if (lane >= WILDCARD && lane != LATE && lane != CHECKPOINT) add_stream(lane, lane >= WORLD_SUM, ANY, 0);
        for (int peer = 0; lane < WORLD_SUM && peer < get_lane_size(lane); peer++) {
            add_stream(lane, 1, peer, 0);
            if (lane != WILDCARD && lane != SITE) add_stream(lane, 0, peer, 0);
        }
    }
}

static void run_streams(int is_checkpoint) {
    for (int is_active = 1; is_active; usleep(10000)) {
        is_active = 0;
        for (int index = 0; index < stream_count; index++)
            if ((streams[index].lane == CHECKPOINT) == is_checkpoint) is_active |= advance_stream(&streams[index]);
    }
}

int main(int argument_count, char **arguments) {
    int thread_level, attached_size = 1 << 28;
    char path[32];
    pthread_t tick_thread;
    uint64_t join_start = read_clock();
    close(creat("joining", 0644));
    MPI_Init_thread(&argument_count, &arguments, MPI_THREAD_FUNNELED, &thread_level);
    uint64_t join_end = read_clock();
    seed = strtoull(arguments[1], NULL, 10), message_count = atoi(arguments[2]);
    is_bulk = atoi(arguments[3]), site_size = atoi(arguments[4]);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    MPI_Buffer_attach(malloc(attached_size), attached_size);
    create_streams();
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
    sprintf(path, "%d.record", rank);
    record_file = open(path, O_WRONLY | O_CREAT | O_EXCL | O_APPEND, 0644);
    write_line("join %" PRIu64 " %" PRIu64, join_start, join_end);
    start_time = read_clock();
    pthread_create(&tick_thread, NULL, write_ticks, NULL);

    run_streams(0);
    run_streams(1);
    /* Every message has been received, so a further one is a duplicate. */
    for (int lane = 0, is_found; lane < WORLD_SUM && !has_failed; lane++)
        if (!MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, lanes[lane], &is_found, MPI_STATUS_IGNORE) && is_found) abort();

    write_line("post %d finalize world -1 -1 0 0", next_id);
    /* MPI_Error_string may not be called after MPI_Finalize. */
    write_line(MPI_Finalize() ? "fail %d" : "done %d 0 0 0 0", next_id);
    return 0;
}
