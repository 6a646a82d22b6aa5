/* A page fault prolongs the copy of MPI_Bsend or MPI_Request_free at rank 0, while rank 1 receives the message. */
#include <signal.h>
#include <sys/mman.h>

#include "check.h"

enum { LENGTH = 32 << 20, BLOCK_LENGTH = 64 << 10, COPY_SECONDS = 8 };

static unsigned char *buffer;

static void wait_for_file(const char *name) {
    while (access(name, F_OK) != 0) usleep(1000);
}

static void handle_fault(int signal_number) {
    mprotect(buffer, LENGTH, PROT_READ | PROT_WRITE);
    write_checkpoint();
    if (rank == 0) sleep(COPY_SECONDS);
    wait_for_file("checkpoint-0");
}

static void send_message(int is_buffered) {
    MPI_Request request;
    for (int index = 0; index < LENGTH; index++) buffer[index] = index % 251;
    if (is_buffered) {
        MPI_Buffer_attach(malloc(LENGTH + MPI_BSEND_OVERHEAD), LENGTH + MPI_BSEND_OVERHEAD);
        mprotect(buffer + BLOCK_LENGTH, BLOCK_LENGTH, PROT_NONE);
        MPI_Bsend(buffer, LENGTH, MPI_BYTE, 1, 0, MPI_COMM_WORLD);
        memset(buffer, 0, LENGTH);
    } else {
        MPI_Isend(buffer, LENGTH, MPI_BYTE, 1, 0, MPI_COMM_WORLD, &request);
        wait_for_file("checkpoint-1");
        mprotect(buffer + BLOCK_LENGTH, BLOCK_LENGTH, PROT_NONE);
        MPI_Request_free(&request);
    }
}

static void receive_message(int is_buffered) {
    if (is_buffered) wait_for_file("checkpoint-0");
    /* The transfer stops halfway until the copy has begun. */
    mprotect(buffer + LENGTH / 2, BLOCK_LENGTH, PROT_NONE);
    MPI_Recv(buffer, LENGTH, MPI_BYTE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int index = 0; index < LENGTH; index++) CHECK(buffer[index] == index % 251);
}

int main(int argc, char **argv) {
    const int is_buffered = strcmp(argv[1], "MPI_Bsend") == 0;
    start_test(MPI_THREAD_SINGLE);
    signal(SIGSEGV, handle_fault);
    buffer = mmap(NULL, LENGTH, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (rank == 0) send_message(is_buffered);
    if (rank == 1) receive_message(is_buffered);
    MPI_Barrier(MPI_COMM_WORLD);
    return finish_test();
}
