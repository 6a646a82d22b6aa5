/* Farlink's use of the native library must not block or exhaust the program's own. The argument names the case. */
#include "check.h"

static void wait_for_requests(MPI_Request *requests) { MPI_Waitall(2, requests, (MPI_Status[2]){0}); }

static void poll_requests(MPI_Request *requests) {
    for (int is_complete = 0; !is_complete;) MPI_Testall(2, requests, &is_complete, (MPI_Status[2]){0});
}

/* Rank 0 passes its part of a collective write, and a receive from `source`, to `complete_requests`. Rank 1 sends that
 * message after its own part: directly if `source` is 1, and otherwise through rank 2. */
static void write_beside_a_receive(int source, void (*complete_requests)(MPI_Request *)) {
    enum { VALUE_COUNT = 256 };
    int values[VALUE_COUNT] = {0};
    MPI_Comm site;
    MPI_Comm_split(MPI_COMM_WORLD, rank < 2, 0, &site);
    if (rank == 2 && source == 2) {
        MPI_Recv(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Send(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
    }
    if (rank >= 2) return;
    MPI_File file;
    MPI_Datatype alternating;
    MPI_Request requests[2];
    MPI_Type_create_resized(MPI_INT, 0, 2 * sizeof(int), &alternating);
    MPI_Type_commit(&alternating);
    CHECK(MPI_File_open(site, "values", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file) == MPI_SUCCESS);
    CHECK(MPI_File_set_view(file, rank * sizeof(int), MPI_INT, alternating, "native", MPI_INFO_NULL) == MPI_SUCCESS);
    CHECK(MPI_File_iwrite_all(file, values, VALUE_COUNT, MPI_INT, &requests[0]) == MPI_SUCCESS);
    if (rank == 0) {
        MPI_Irecv(NULL, 0, MPI_INT, source, 0, MPI_COMM_WORLD, &requests[1]);
        complete_requests(requests);
        CHECK(requests[0] == MPI_REQUEST_NULL && requests[1] == MPI_REQUEST_NULL);
    } else {
        MPI_Wait(&requests[0], MPI_STATUS_IGNORE);
        MPI_Send(NULL, 0, MPI_INT, source == 2 ? 2 : 0, 0, MPI_COMM_WORLD);
    }
    MPI_File_close(&file);
    MPI_Type_free(&alternating);
}

static void run_file_requests(void) {
    for (int source = 1; source <= 2; source++) {
        write_beside_a_receive(source, wait_for_requests);
        write_beside_a_receive(source, poll_requests);
    }
}

/* The sends complete at once, because rank 1 keeps up. They outnumber the request objects of MPICH 4.0. */
static void run_completed_sends(void) {
    enum { SEND_COUNT = 300000, BATCH_LENGTH = 100 };
    static MPI_Request requests[SEND_COUNT];
    static MPI_Status statuses[SEND_COUNT];
    static int values[SEND_COUNT];
    for (int index = 0; rank < 2 && index < SEND_COUNT; index++) {
        values[index] = rank == 0 ? index : -1;
        if (rank == 0) MPI_Isend(&values[index], 1, MPI_INT, 1, 0, MPI_COMM_WORLD, &requests[index]);
        if (rank == 1) MPI_Recv(&values[index], 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        CHECK(values[index] == index);
        if (index % BATCH_LENGTH == 0)
            MPI_Sendrecv_replace(NULL, 0, MPI_INT, rank ^ 1, 1, rank ^ 1, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    if (rank == 0) MPI_Waitall(SEND_COUNT, requests, statuses);
    for (int index = 0; rank == 0 && index < SEND_COUNT; index++) CHECK(requests[index] == MPI_REQUEST_NULL);
}

/* The native receive completes before the cross-site one, and must keep its status. */
static void run_early_native_request(void) {
    MPI_Comm site;
    MPI_Request requests[2];
    MPI_Status statuses[2];
    MPI_Comm_split(MPI_COMM_WORLD, rank < 2, 0, &site);
    if (rank == 1) MPI_Ssend(&rank, 1, MPI_INT, 0, 5, site), MPI_Send(NULL, 0, MPI_INT, 2, 0, MPI_COMM_WORLD);
    if (rank == 2) MPI_Recv(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE), MPI_Send(NULL, 0, MPI_INT, 0, 6, MPI_COMM_WORLD);
    if (rank != 0) return;
    int value;
    MPI_Irecv(&value, 1, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, site, &requests[0]);
    MPI_Irecv(NULL, 0, MPI_INT, 2, 6, MPI_COMM_WORLD, &requests[1]);
    MPI_Waitall(2, requests, statuses);
    CHECK(statuses[0].MPI_SOURCE == 1 && statuses[0].MPI_TAG == 5 && get_count(&statuses[0], MPI_INT) == 1 && value == 1);
    CHECK(requests[0] == MPI_REQUEST_NULL && statuses[1].MPI_TAG == 6);
}

static void add_values(void *input, void *output, int *count, MPI_Datatype *datatype) {
    for (int index = 0; index < *count; index++) ((int *)output)[index] += ((int *)input)[index];
}

/* Only rank 0 starts to duplicate the world before the reduction. */
static void run_first_user_operation(void) {
    MPI_Comm reduction_comm, duplicate;
    MPI_Request request;
    MPI_Op operation;
    int sum = 1;
    MPI_Comm_dup(MPI_COMM_WORLD, &reduction_comm);
    MPI_Op_create(add_values, 1, &operation);
    if (rank == 0) {
        MPI_Comm_idup(MPI_COMM_WORLD, &duplicate, &request);
        MPI_Test(&request, &(int){0}, MPI_STATUS_IGNORE);
    }
    MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, operation, reduction_comm);
    if (rank != 0) MPI_Comm_idup(MPI_COMM_WORLD, &duplicate, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    CHECK(sum == size);
}

static void post_and_cancel_receives(int receive_count, int source, MPI_Comm comm) {
    static MPI_Request requests[200000];
    for (int index = 0; index < receive_count; index++)
        MPI_Irecv(NULL, 0, MPI_INT, source, 0, comm, &requests[index]);
    for (int index = 0; index < receive_count; index++) {
        MPI_Cancel(&requests[index]);
        MPI_Wait(&requests[index], MPI_STATUS_IGNORE);
    }
}

/* MPICH 4.0 has 262,144 request objects: enough for either phase, but not for both. */
static void run_request_phases(void) {
    if (rank == 0) {
        post_and_cancel_receives(200000, 2, MPI_COMM_WORLD);
        post_and_cancel_receives(100000, 0, MPI_COMM_SELF);
    }
    MPI_Barrier(MPI_COMM_WORLD);
}

int main(int argument_count, char **arguments) {
    start_test(MPI_THREAD_SINGLE);
    if (strcmp(arguments[1], "file_request") == 0) run_file_requests();
    else if (strcmp(arguments[1], "early_native_request") == 0) run_early_native_request();
    else if (strcmp(arguments[1], "completed_sends") == 0) run_completed_sends();
    else if (strcmp(arguments[1], "first_user_operation") == 0) run_first_user_operation();
    else CHECK(strcmp(arguments[1], "request_phases") == 0), run_request_phases();
    return finish_test();
}
