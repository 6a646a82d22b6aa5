/* Frees site-local intercommunicators whose context ids in Open MPI are below those of their parents. The argument selects
 * the case. Link with -rdynamic. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>

#include "check.h"

enum { DUPLICATE_COUNT = 16 };
static _Thread_local int is_freeing;
static int key, delete_count, released_id_count, callback_code = MPI_SUCCESS;

static int count_deletion(MPI_Comm comm, int key, void *value, void *state) {
    delete_count++;
    return callback_code;
}

/* Takes the lowest free context ids. */
static void *create_duplicates(void *argument) {
    for (int index = 0; index < DUPLICATE_COUNT; index++) {
        MPI_Comm duplicate;
        MPI_Comm_dup(MPI_COMM_SELF, &duplicate);
        MPI_Comm_set_attr(duplicate, key, NULL);
    }
    return NULL;
}

/* Open MPI releases a context id with this function. Another thread then runs before the free continues. */
int opal_pointer_array_set_item(void *table, int index, void *value) {
    int (*set_item)(void *, int, void *) = dlsym(RTLD_NEXT, "opal_pointer_array_set_item");
    int code = set_item(table, index, value);
    if (is_freeing && value == NULL && table == dlsym(RTLD_DEFAULT, "ompi_mpi_communicators")) {
        pthread_t thread;
        released_id_count++;
        CHECK(pthread_create(&thread, NULL, create_duplicates, NULL) == 0 && pthread_join(thread, NULL) == 0);
    }
    return code;
}

static MPI_Comm create_intercommunicator(void) {
    MPI_Comm placeholders[DUPLICATE_COUNT], parent, duplicate;
    for (int index = 0; index < DUPLICATE_COUNT; index++) MPI_Comm_dup(MPI_COMM_SELF, &placeholders[index]);
    MPI_Intercomm_create(MPI_COMM_SELF, 0, MPI_COMM_WORLD, rank ^ 1, 0, &parent);
    for (int index = 0; index < DUPLICATE_COUNT; index++) MPI_Comm_free(&placeholders[index]);
    MPI_Comm_dup(parent, &duplicate);
    return duplicate;
}

/* The intercommunicator and its local communicator each release an id. */
static void free_beside_creations(int (*free_comm)(MPI_Comm *), MPI_Comm comm) {
    delete_count = released_id_count = 0;
    is_freeing = 1;
    CHECK(free_comm(&comm) == MPI_SUCCESS && comm == MPI_COMM_NULL);
    is_freeing = 0;
    CHECK(released_id_count >= 2);
}

static void check_concurrent_creations(void) {
    free_beside_creations(MPI_Comm_free, create_intercommunicator());
    CHECK(delete_count == 0);
    free_beside_creations(MPI_Comm_disconnect, create_intercommunicator());
    CHECK(delete_count == 0);

    /* A failed delete callback leaves the communicator valid. Open MPI's MPI_Comm_disconnect ignores that failure. */
    MPI_Comm comm = create_intercommunicator();
    MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
    MPI_Comm_set_attr(comm, key, NULL);
    callback_code = MPI_ERR_OTHER;
    CHECK(MPI_Comm_free(&comm) != MPI_SUCCESS && delete_count == 1);
    CHECK(MPI_Comm_disconnect(&comm) == MPI_SUCCESS && delete_count == 2);
    callback_code = MPI_SUCCESS;
    free_beside_creations(MPI_Comm_free, comm);
    CHECK(delete_count == 1);
}

/* Without Farlink, this duplicate has a higher id than its parent. If `has_earlier_free`, two other communicators take the two
 * ids that an earlier intercommunicator releases natively. */
static void check_pending_receive(int has_earlier_free) {
    MPI_Comm earlier, successors[2], parent, duplicate;
    MPI_Request request;
    int value = -1;
    if (has_earlier_free) MPI_Intercomm_create(MPI_COMM_SELF, 0, MPI_COMM_WORLD, rank ^ 1, 0, &earlier);
    MPI_Intercomm_create(MPI_COMM_SELF, 0, MPI_COMM_WORLD, rank ^ 1, 0, &parent);
    if (has_earlier_free) {
        MPI_Comm_free(&earlier);
        for (int index = 0; index < 2; index++) MPI_Comm_dup(MPI_COMM_SELF, &successors[index]);
    }
    MPI_Comm_dup(parent, &duplicate);
    if (rank % 2 == 0) {
        MPI_Irecv(&value, 1, MPI_INT, 0, 0, duplicate, &request);
        MPI_Comm_free(&duplicate);
    }
    MPI_Barrier(parent);
    if (rank % 2 == 1) {
        MPI_Send(&rank, 1, MPI_INT, 0, 0, duplicate);
        MPI_Comm_free(&duplicate);
        return;
    }
    double deadline = MPI_Wtime() + 60;
    for (int is_complete = 0; !is_complete; MPI_Test(&request, &is_complete, MPI_STATUS_IGNORE)) CHECK(MPI_Wtime() < deadline);
    CHECK(value == rank + 1);
}

int main(int argument_count, char **arguments) {
    int has_threads = strcmp(arguments[1], "concurrent_creations") == 0;
    start_test(has_threads ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE);
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, count_deletion, &key, NULL);
    if (has_threads) check_concurrent_creations();
    else check_pending_receive(strcmp(arguments[1], "pending_receive_after_free") == 0);
    return finish_test();
}
