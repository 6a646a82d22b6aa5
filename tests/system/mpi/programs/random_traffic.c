/* Seeded random messages among all ranks. Each rank draws the same plan, so it knows what every receive must match. A buffer
 * becomes inaccessible when its operation completes. Arguments: SEED ROUND_COUNT. */
#include <sys/mman.h>

#include "check.h"

enum { MAX_MESSAGE_COUNT = 200, MAX_WORD_COUNT = 100000, TAG_COUNT = 3 };
/* In 8-byte words: around the limits of one packet, of a direct message, of one record and of a pushed message. */
static const int WORD_COUNTS[] = {0, 1, 1, 8, 490, 2047, 2048, 8192, 16385, MAX_WORD_COUNT};
typedef enum { NAMED_RECEIVES, WILDCARD_RECEIVES, PROBES, MATCHED_PROBES, STYLE_COUNT } ReceiveStyle;

typedef struct {
    int source, destination, tag, word_count, is_matched;
    uint64_t key;
} Message;

typedef struct {
    uint64_t *words;
    size_t mapped_size;
    int stride, is_receive;
    MPI_Status status;
    /* A copy of the words of a completed receive. */
    uint64_t *payload;
} Buffer;

static uint64_t shared_state, own_state;
static Message messages[MAX_MESSAGE_COUNT];
static Buffer buffers[2 * MAX_MESSAGE_COUNT];
static MPI_Request requests[2 * MAX_MESSAGE_COUNT];
static int message_count, buffer_count;
/* A word, by the stride of the buffer. */
static MPI_Datatype word_types[3];
static MPI_Comm site;

static uint32_t draw_number(uint64_t *state, uint32_t end) {
    *state = *state * 6364136223846793005u + 1442695040888963407u;
    return (*state >> 33) % end;
}

static Buffer *add_buffer(int word_count, int is_receive) {
    Buffer *buffer = &buffers[buffer_count];
    requests[buffer_count++] = MPI_REQUEST_NULL;
    *buffer = (Buffer){.stride = draw_number(&own_state, 4) ? 1 : 2, .is_receive = is_receive};
    buffer->mapped_size = 8 * (word_count * buffer->stride + 1);
    buffer->words = mmap(NULL, buffer->mapped_size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    CHECK(buffer->words != MAP_FAILED);
    return buffer;
}

static void complete_buffer(Buffer *buffer, MPI_Status *status) {
    if (buffer->is_receive) {
        int word_count = get_count(status, MPI_UINT64_T);
        buffer->status = *status, buffer->payload = malloc(8 * word_count + 1);
        for (int index = 0; index < word_count; index++) buffer->payload[index] = buffer->words[index * buffer->stride];
    }
    mprotect(buffer->words, buffer->mapped_size, PROT_NONE);
}

static void pause_sometimes(void) {
    if (draw_number(&own_state, 100) == 0) usleep(draw_number(&own_state, 20000));
}

static void post_sends(MPI_Comm comm) {
    for (Message *message = messages; message < messages + message_count; message++) {
        if (message->source != rank) continue;
        Buffer *buffer = add_buffer(message->word_count, 0);
        for (int index = 0; index < message->word_count; index++) buffer->words[index * buffer->stride] = message->key + index;
        (draw_number(&own_state, 4) ? MPI_Isend : MPI_Issend)(buffer->words, message->word_count, word_types[buffer->stride],
            message->destination, message->tag, comm, &requests[buffer - buffers]);
        pause_sometimes();
    }
}

static void post_receives(MPI_Comm comm, ReceiveStyle style) {
    for (Message *message = messages; message < messages + message_count; message++) {
        if (message->destination != rank) continue;
        int source = style == NAMED_RECEIVES ? message->source : MPI_ANY_SOURCE;
        int tag = style == NAMED_RECEIVES && draw_number(&own_state, 2) ? message->tag : MPI_ANY_TAG;
        int word_count = style == NAMED_RECEIVES ? message->word_count : MAX_WORD_COUNT;
        MPI_Status status;
        MPI_Message handle;
        if (style == PROBES) MPI_Probe(source, tag, comm, &status);
        if (style == MATCHED_PROBES) MPI_Mprobe(source, tag, comm, &handle, &status);
        if (style >= PROBES) source = status.MPI_SOURCE, tag = status.MPI_TAG, word_count = get_count(&status, MPI_UINT64_T);
        Buffer *buffer = add_buffer(word_count, 1);
        MPI_Datatype type = word_types[buffer->stride];
        if (style == PROBES) MPI_Recv(buffer->words, word_count, type, source, tag, comm, &status), complete_buffer(buffer, &status);
        else if (style == MATCHED_PROBES) MPI_Imrecv(buffer->words, word_count, type, &handle, &requests[buffer - buffers]);
        else MPI_Irecv(buffer->words, word_count, type, source, tag, comm, &requests[buffer - buffers]);
        pause_sometimes();
    }
}

static void complete_requests(void) {
    for (int is_polling = draw_number(&own_state, 3) == 0, index = 0, flag = 1; !flag || index != MPI_UNDEFINED;) {
        MPI_Status status;
        if (is_polling) MPI_Testany(buffer_count, requests, &index, &flag, &status);
        else MPI_Waitany(buffer_count, requests, &index, &status);
        if (flag && index != MPI_UNDEFINED) complete_buffer(&buffers[index], &status), pause_sometimes();
    }
}

/* Each receive, in the order of posting, must have the first unmatched message of its source. */
static void check_and_free_buffers(void) {
    for (Buffer *buffer = buffers; buffer < buffers + buffer_count; buffer++) {
        munmap(buffer->words, buffer->mapped_size);
        if (!buffer->is_receive) continue;
        Message *expected = messages, *end = messages + message_count;
        while (expected < end && (expected->is_matched || expected->destination != rank || expected->source != buffer->status.MPI_SOURCE)) expected++;
        CHECK(expected < end && buffer->status.MPI_TAG == expected->tag);
        CHECK(get_count(&buffer->status, MPI_UINT64_T) == expected->word_count);
        for (int index = 0; index < expected->word_count; index++) CHECK(buffer->payload[index] == expected->key + index);
        expected->is_matched = 1;
        free(buffer->payload);
    }
}

static void run_round(MPI_Comm comm) {
    /* A burst has many short messages of one pair. */
    int is_burst = draw_number(&shared_state, 4) == 0, has_barrier = draw_number(&shared_state, 3) == 0;
    message_count = 1 + draw_number(&shared_state, is_burst ? MAX_MESSAGE_COUNT : 24), buffer_count = 0;
    for (Message *message = messages; message < messages + message_count; message++) {
        *message = *messages;
        if (!is_burst || message == messages) {
            message->source = draw_number(&shared_state, size);
            message->destination = draw_number(&shared_state, 2) ? message->source ^ 1 : (int)draw_number(&shared_state, size);
        }
        message->tag = draw_number(&shared_state, TAG_COUNT), message->is_matched = 0;
        message->word_count = WORD_COUNTS[draw_number(&shared_state, is_burst ? 5 : sizeof WORD_COUNTS / sizeof *WORD_COUNTS)];
        message->key = shared_state;
    }
    ReceiveStyle style = draw_number(&own_state, STYLE_COUNT);
    int has_early_receives = style < PROBES && draw_number(&own_state, 2);
    if (has_early_receives) post_receives(comm, style);
    post_sends(comm);
    if (!has_early_receives) post_receives(comm, style);
    /* One rank of each site completes its requests while the other is in a native call. */
    if (has_barrier && rank % 2) MPI_Barrier(site);
    complete_requests();
    if (has_barrier && rank % 2 == 0) MPI_Barrier(site);
    check_and_free_buffers();
    int received_count = 0;
    for (int index = 0; index < message_count; index++) received_count += messages[index].is_matched;
    MPI_Allreduce(MPI_IN_PLACE, &received_count, 1, MPI_INT, MPI_SUM, comm);
    CHECK(received_count == message_count);
}

int main(int count, char **arguments) {
    MPI_Comm comms[2] = {MPI_COMM_WORLD};
    start_test(MPI_THREAD_SINGLE);
    shared_state = atoi(arguments[1]), own_state = ~shared_state * (2 * rank + 3);
    MPI_Comm_split(MPI_COMM_WORLD, rank / 2, rank, &site);
    MPI_Comm_dup(MPI_COMM_WORLD, &comms[1]);
    word_types[1] = MPI_UINT64_T;
    MPI_Type_create_resized(MPI_UINT64_T, 0, 16, &word_types[2]);
    MPI_Type_commit(&word_types[2]);
    for (int round = atoi(arguments[2]); round > 0; round--) run_round(comms[draw_number(&shared_state, 2)]);
    MPI_Type_free(&word_types[2]);
    return finish_test();
}
