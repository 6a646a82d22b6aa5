/* Messages between the two hosts of each site. The argument selects the case. */
#include <signal.h>
#include <sys/mman.h>

#include "check.h"

static const int LENGTHS[] = {8, 5000, 40000, 300000, 5 << 20};
enum { LENGTH_COUNT = sizeof LENGTHS / sizeof *LENGTHS };

static MPI_Comm site;
static int peer;

/* An access after `free_buffer` is a segmentation fault. */
static char *create_buffer(int length, int value) {
    char *bytes = mmap(NULL, length, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    for (int index = 0; index < length; index++) bytes[index] = value * (index + index / 251);
    return bytes;
}

static void free_buffer(char *bytes, int length, int expected) {
    for (int index = 0; index < length; index++) CHECK(bytes[index] == (char)(expected * (index + index / 251)));
    mprotect(bytes, length, PROT_NONE);
}

/* The even rank computes for `delay_us` between its posts and its wait. */
static void exchange_halos(int round, int delay_us) {
    MPI_Request requests[2 * LENGTH_COUNT];
    char *inputs[LENGTH_COUNT], *outputs[LENGTH_COUNT];
    for (int index = 0; index < LENGTH_COUNT; index++) {
        inputs[index] = create_buffer(LENGTHS[index], 0), outputs[index] = create_buffer(LENGTHS[index], round + rank);
        MPI_Irecv(inputs[index], LENGTHS[index], MPI_BYTE, round % 2 ? MPI_ANY_SOURCE : peer, 0, MPI_COMM_WORLD, &requests[2 * index]);
        MPI_Isend(outputs[index], LENGTHS[index], MPI_BYTE, peer, 0, MPI_COMM_WORLD, &requests[2 * index + 1]);
    }
    if (rank % 2 == 0) usleep(delay_us);
    MPI_Waitall(2 * LENGTH_COUNT, requests, MPI_STATUSES_IGNORE);
    for (int index = 0; index < LENGTH_COUNT; index++) {
        free_buffer(inputs[index], LENGTHS[index], round + peer);
        free_buffer(outputs[index], LENGTHS[index], round + rank);
    }
}

/* One rank completes its half of a message while the other is in a native barrier. */
static void complete_beside_native_call(int length, int is_sender_blocked) {
    int is_sender = rank % 2, is_blocked = is_sender == is_sender_blocked;
    char *bytes = create_buffer(length, is_sender * 3);
    MPI_Request request;
    if (is_sender) MPI_Issend(bytes, length, MPI_BYTE, peer, 0, MPI_COMM_WORLD, &request);
    else MPI_Irecv(bytes, length, MPI_BYTE, peer, 0, MPI_COMM_WORLD, &request);
    if (is_blocked) MPI_Barrier(site);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    free_buffer(bytes, length, 3);
    if (!is_blocked) MPI_Barrier(site);
}

static void exchange_by_blocking_sends(int length) {
    char *input = create_buffer(length, 0), *output = create_buffer(length, rank + 1);
    MPI_Send(output, length, MPI_BYTE, peer, 0, MPI_COMM_WORLD);
    free_buffer(output, length, rank + 1);
    MPI_Recv(input, length, MPI_BYTE, peer, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    free_buffer(input, length, peer + 1);
}

/* Rank 1 dies after rank 0 has requested its payload. */
static void lose_sender(void) {
    int length = LENGTHS[LENGTH_COUNT - 1];
    char *bytes = create_buffer(length, 0);
    MPI_Request request;
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    if (rank == 1) {
        MPI_Isend(bytes, length, MPI_BYTE, 0, 0, MPI_COMM_WORLD, &request);
        raise(SIGKILL);
    }
    CHECK(has_error_text(MPI_Recv(bytes, length, MPI_BYTE, 1, rank, MPI_COMM_WORLD, MPI_STATUS_IGNORE), "rank 1"));
    free_buffer(bytes, length, 0);
    write_checkpoint();
}

int main(int count, char **arguments) {
    start_test(MPI_THREAD_SINGLE);
    MPI_Comm_split(MPI_COMM_WORLD, rank / 2, rank, &site);
    peer = rank ^ 1;
    for (int round = 0; round < 6; round++) exchange_halos(round, round / 2 * 10000);
    if (!strcmp(arguments[1], "progress")) {
        for (int index = 0; index < LENGTH_COUNT; index++) {
            complete_beside_native_call(LENGTHS[index], 0);
            complete_beside_native_call(LENGTHS[index], 1);
            exchange_by_blocking_sends(LENGTHS[index]);
        }
    } else if (!strcmp(arguments[1], "cut")) {
        /* The cut outlasts the sockets, and the barrier makes a message depend on them. */
        if (rank == 0) CHECK(system("unset LD_PRELOAD; ip link set lan down && (sleep 3; ip link set lan up) > /dev/null 2>&1 & sleep 0.1") == 0);
        exchange_halos(7, 0);
        complete_beside_native_call(LENGTHS[3], 0);
        exchange_halos(8, 0);
    } else if (!strcmp(arguments[1], "kill")) {
        MPI_Barrier(MPI_COMM_WORLD);
        lose_sender();
        return MPI_Finalize();
    }
    return finish_test();
}
