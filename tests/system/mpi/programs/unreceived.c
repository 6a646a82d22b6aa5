/* Usage: unreceived MODE DESTINATION LENGTH. Rank 0 sends messages with the tag 5, of which one is never received. */
#include "check.h"

enum { TAG = 5, BURST_COUNT = 400 };

static char message[8 << 20], attached_buffer[2 * sizeof message + 2 * MPI_BSEND_OVERHEAD];
static int destination, length;

static MPI_Request start_send(void) {
    MPI_Request request;
    MPI_Isend(message, length, MPI_BYTE, destination, TAG, MPI_COMM_WORLD, &request);
    return request;
}

static void cancel_send(MPI_Request request) {
    MPI_Cancel(&request);
    MPI_Request_free(&request);
}

int main(int argument_count, char **arguments) {
    const char *mode = arguments[1];
    destination = atoi(arguments[2]), length = atoi(arguments[3]);
    start_test(MPI_THREAD_SINGLE);
    if (strcmp(mode, "ignored-error") == 0) MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Request request = MPI_REQUEST_NULL;
    if (rank == 0 && strcmp(mode, "buffered") == 0) {
        MPI_Buffer_attach(attached_buffer, sizeof attached_buffer);
        MPI_Bsend(message, length, MPI_BYTE, destination, TAG, MPI_COMM_WORLD);
        MPI_Ibsend(message, length, MPI_BYTE, destination, TAG, MPI_COMM_WORLD, &request);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
    } else if (rank == 0 && strcmp(mode, "cancelled") == 0) {
        request = start_send();
    } else if (rank == 0 && strcmp(mode, "cancelled-burst") == 0) {
        /* The last send has not reached the engine when it is cancelled. */
        MPI_Request requests[BURST_COUNT];
        for (int index = 0; index < BURST_COUNT; index++) requests[index] = start_send();
        for (int index = BURST_COUNT - 1; index >= 0; index--) cancel_send(requests[index]);
    } else if (rank == 0 && strcmp(mode, "other-cancelled") == 0) {
        /* The destination receives the cancelled message, and not the second one. */
        MPI_Request first = start_send(), second = start_send();
        cancel_send(first);
        MPI_Request_free(&second);
    } else if (rank == 0 && strcmp(mode, "late") != 0) {
        MPI_Send(message, length, MPI_BYTE, destination, TAG, MPI_COMM_WORLD);
    }
    if (rank == destination && strcmp(mode, "other-cancelled") == 0)
        MPI_Recv(attached_buffer, length, MPI_BYTE, 0, TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0 && (strcmp(mode, "cancelled") == 0 || strcmp(mode, "late") == 0)) {
        /* This receive fails once the destination is in MPI_Finalize. */
        MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
        CHECK(MPI_Recv(NULL, 0, MPI_BYTE, destination, TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE) != MPI_SUCCESS);
        MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_ARE_FATAL);
        if (request != MPI_REQUEST_NULL) cancel_send(request);
        else MPI_Send(message, length, MPI_BYTE, destination, TAG, MPI_COMM_WORLD);
    }
    if (MPI_Finalize() == MPI_SUCCESS) printf("rank %d passed\n", rank);
    return 0;
}
