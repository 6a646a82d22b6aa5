/* Rank 0 makes buffered sends to another site for as long as MPI_Buffer_iflush reports an empty buffer. None may block. */
#include "check.h"
#include <signal.h>

enum { LENGTH = 16 << 20 };

static void report_timeout(int signal_number) {
    static const char text[] = "MPI_Bsend is blocked after a flush\n";
    write(STDERR_FILENO, text, sizeof text - 1);
    write_checkpoint();
}

int main(void) {
    static char field[LENGTH], buffer[LENGTH + MPI_BSEND_OVERHEAD];
    int sent_count = 0;
    MPI_Request flush = MPI_REQUEST_NULL;
    start_test(MPI_THREAD_SINGLE);
    if (rank == 0) {
        signal(SIGALRM, report_timeout);
        MPI_Buffer_attach(buffer, sizeof buffer);
        for (int is_empty = 1; is_empty && sent_count < 16; sent_count++) {
            alarm(10);
            MPI_Bsend(field, LENGTH, MPI_BYTE, size - 1, 0, MPI_COMM_WORLD);
            alarm(0);
            MPI_Buffer_iflush(&flush);
            MPI_Test(&flush, &is_empty, MPI_STATUS_IGNORE);
        }
        write_checkpoint();
        MPI_Send(NULL, 0, MPI_BYTE, size - 1, 1, MPI_COMM_WORLD);
        MPI_Wait(&flush, MPI_STATUS_IGNORE);
    } else if (rank == size - 1) {
        while (access("checkpoint-0", F_OK)) usleep(10000);
        for (MPI_Status status = {0}; status.MPI_TAG == 0;)
            MPI_Recv(field, LENGTH, MPI_BYTE, 0, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
    }
    return finish_test();
}
