/* Four threads take messages of 1 byte to 10 MB from local and remote ranks, with matched probes and with wildcards. */
#include <pthread.h>
#include <stdatomic.h>

#include "check.h"

enum { THREAD_COUNT = 4, MESSAGE_COUNT = 32, MAX_LENGTH = 10000000 };
static atomic_int receive_counts[64][MESSAGE_COUNT];
static MPI_Comm comms[THREAD_COUNT];
static int creates_intercommunicators;

static int get_length(int tag) { return tag == 0 ? MAX_LENGTH : 1 << (tag % 20); }

static void *receive_messages(void *argument) {
    intptr_t thread = (intptr_t)argument;
    unsigned char *bytes = malloc(MAX_LENGTH);
    for (int index = 0; index < size * MESSAGE_COUNT / THREAD_COUNT; index++) {
        MPI_Status status;
        MPI_Message message;
        if (thread == 0) {
            MPI_Recv(bytes, MAX_LENGTH, MPI_BYTE, MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
        } else {
            MPI_Mprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &message, &status);
            MPI_Mrecv(bytes, get_count(&status, MPI_BYTE), MPI_BYTE, &message, &status);
        }
        int length = get_length(status.MPI_TAG);
        CHECK(get_count(&status, MPI_BYTE) == length && bytes[length - 1] == status.MPI_SOURCE);
        receive_counts[status.MPI_SOURCE][status.MPI_TAG]++;
    }
    free(bytes);
    /* The threads also create communicators concurrently. */
    for (int round = 0; round < 3; round++) {
        MPI_Comm part;
        int value = thread;
        MPI_Comm_split(comms[thread], 0, -rank, &part);
        MPI_Sendrecv_replace(&value, 1, MPI_INT, rank, 0, rank, 0, part, MPI_STATUS_IGNORE);
        CHECK(value == thread);
        MPI_Comm_free(&part);
    }
    if (!creates_intercommunicators) return NULL;
    /* Both groups of these intercommunicators are at one site. */
    MPI_Comm alone;
    MPI_Comm_split(comms[thread], rank, 0, &alone);
    for (int round = 0; round < 20; round++) {
        MPI_Comm pair;
        int value = thread;
        MPI_Intercomm_create(alone, 0, comms[thread], rank ^ 1, MESSAGE_COUNT, &pair);
        MPI_Sendrecv_replace(&value, 1, MPI_INT, 0, 0, 0, 0, pair, MPI_STATUS_IGNORE);
        CHECK(value == thread);
        MPI_Comm_free(&pair);
    }
    return NULL;
}

int main(int argument_count, char **arguments) {
    static unsigned char bytes[MAX_LENGTH];
    pthread_t threads[THREAD_COUNT];
    creates_intercommunicators = argument_count > 1;
    start_test(MPI_THREAD_MULTIPLE);
    memset(bytes, rank, sizeof bytes);
    for (int thread = 0; thread < THREAD_COUNT; thread++) MPI_Comm_dup(MPI_COMM_WORLD, &comms[thread]);
    for (intptr_t thread = 0; thread < THREAD_COUNT; thread++) pthread_create(&threads[thread], NULL, receive_messages, (void *)thread);
    for (int tag = 0; tag < MESSAGE_COUNT; tag++) {
        for (int peer = 0; peer < size; peer++) MPI_Send(bytes, get_length(tag), MPI_BYTE, peer, tag, MPI_COMM_WORLD);
    }
    for (int thread = 0; thread < THREAD_COUNT; thread++) pthread_join(threads[thread], NULL);
    for (int index = 0; index < size * MESSAGE_COUNT; index++) CHECK(receive_counts[index / MESSAGE_COUNT][index % MESSAGE_COUNT] == 1);
    return finish_test();
}
