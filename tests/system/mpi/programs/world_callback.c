/* MPI_Finalize runs a delete callback of MPI_COMM_WORLD, which the first argument names. */
#include "check.h"

enum { MESSAGE_COUNT = 10000 };

static int callback_count, error_count;

static int exchange_messages(MPI_Comm comm, int key, void *value, void *state) {
    static MPI_Request requests[2 * MESSAGE_COUNT];
    static int values[MESSAGE_COUNT];
    for (int index = 0; index < MESSAGE_COUNT; index++)
        values[index] = -1, MPI_Irecv(values + index, 1, MPI_INT, rank ^ 1, 0, comm, requests + index);
    for (int index = 0; index < MESSAGE_COUNT; index++)
        MPI_Isend(&rank, 1, MPI_INT, rank ^ 1, 0, comm, requests + MESSAGE_COUNT + index);
    MPI_Waitall(2 * MESSAGE_COUNT, requests, MPI_STATUSES_IGNORE);
    for (int index = 0; index < MESSAGE_COUNT; index++) CHECK(values[index] == (rank ^ 1));
    return callback_count++, MPI_SUCCESS;
}

static void count_error(MPI_Comm *comm, int *code, ...) { error_count++; }

static int make_invalid_call(MPI_Comm comm, int key, void *value, void *state) {
    MPI_Group world, subgroup;
    MPI_Errhandler handler;
    MPI_Comm_create_errhandler(count_error, &handler);
    MPI_Comm_set_errhandler(comm, handler);
    MPI_Errhandler_free(&handler);
    MPI_Comm_group(comm, &world);
    CHECK(get_error_class(MPI_Group_incl(world, 1, &size, &subgroup)) == MPI_ERR_RANK);
    CHECK(error_count == 1);
    MPI_Group_free(&world);
    return callback_count++, MPI_SUCCESS;
}

int main(int argument_count, char **arguments) {
    int key, has_error = strcmp(arguments[1], "error") == 0;
    start_test(MPI_THREAD_SINGLE);
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, has_error ? make_invalid_call : exchange_messages, &key, NULL);
    MPI_Comm_set_attr(MPI_COMM_WORLD, key, NULL);
    finish_test();
    return callback_count != 1;
}
