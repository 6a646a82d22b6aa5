/* The MPI calls of the timed exchange. With FORTRAN_CALLS, calls.f90 makes them through the Fortran bindings. */

/* What a probe found. */
struct envelope {
    int source, tag, value_count;
};

#ifdef FORTRAN_CALLS

typedef MPI_Fint request_handle, communicator_handle, type_handle;
#define CONVERT_HANDLE(kind, handle) MPI_##kind##_c2f(handle)

int initialize_mpi(int thread_level);
void finalize_mpi(void);
void start_transfer(int is_send, void *buffer, int count, type_handle type, int peer, int tag,
                    communicator_handle communicator, request_handle *request);
void send_blocking(void *buffer, int count, type_handle type, int peer, int tag, communicator_handle communicator);
int probe_message(int is_blocking, int tag, communicator_handle communicator, struct envelope *envelope);
int test_request(request_handle *request);
int complete_all_requests(int is_blocking, int count, request_handle *requests, MPI_Status *statuses);
int complete_some_requests(int is_blocking, int count, request_handle *requests, int *indexes, MPI_Status *statuses);

#else

typedef MPI_Request request_handle;
typedef MPI_Comm communicator_handle;
typedef MPI_Datatype type_handle;
#define CONVERT_HANDLE(kind, handle) (handle)

/* Returns the thread level that MPI provides. */
static int initialize_mpi(int thread_level) {
    MPI_Init_thread(NULL, NULL, thread_level, &thread_level);
    return thread_level;
}

static void finalize_mpi(void) { MPI_Finalize(); }

static void start_transfer(int is_send, void *buffer, int count, type_handle type, int peer, int tag,
                           communicator_handle communicator, request_handle *request) {
    if (is_send)
        MPI_Isend(buffer, count, type, peer, tag, communicator, request);
    else
        MPI_Irecv(buffer, count, type, peer, tag, communicator, request);
}

static void send_blocking(void *buffer, int count, type_handle type, int peer, int tag, communicator_handle communicator) {
    MPI_Send(buffer, count, type, peer, tag, communicator);
}

/* Returns whether any source has sent a message. */
static int probe_message(int is_blocking, int tag, communicator_handle communicator, struct envelope *envelope) {
    int is_found = 1;
    MPI_Status status;
    if (is_blocking)
        MPI_Probe(MPI_ANY_SOURCE, tag, communicator, &status);
    else
        MPI_Iprobe(MPI_ANY_SOURCE, tag, communicator, &is_found, &status);
    if (is_found) {
        *envelope = (struct envelope){status.MPI_SOURCE, status.MPI_TAG, 0};
        MPI_Get_count(&status, MPI_DOUBLE, &envelope->value_count);
    }
    return is_found;
}

static int test_request(request_handle *request) {
    int is_complete;
    MPI_Test(request, &is_complete, MPI_STATUS_IGNORE);
    return is_complete;
}

/* Returns whether all requests are complete. */
static int complete_all_requests(int is_blocking, int count, request_handle *requests, MPI_Status *statuses) {
    int is_complete = 1;
    if (is_blocking)
        MPI_Waitall(count, requests, statuses);
    else
        MPI_Testall(count, requests, &is_complete, statuses);
    return is_complete;
}

/* Returns the number of `indexes`, which count from 0. At least one request must be active. */
static int complete_some_requests(int is_blocking, int count, request_handle *requests, int *indexes, MPI_Status *statuses) {
    (is_blocking ? MPI_Waitsome : MPI_Testsome)(count, requests, &count, indexes, statuses);
    return count;
}

#endif
