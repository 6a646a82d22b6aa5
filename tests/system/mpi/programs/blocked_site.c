/* Rank 5, the second site, dies. One rank of the first site then omits a call that the others are in. */
#include "check.h"
#include "write_hook.h"

static MPI_Comm site, pair;

/* It takes longer than the 5 s after which a deadlock ends the site. */
static void reduce_slowly(void *input, void *output, int *count, MPI_Datatype *datatype) { sleep(10); }

/* Only rank 3 waits directly for rank 2, which finalizes. Rank 4 waits for rank 3, rank 1 for rank 4, and rank 0 for rank 1. */
static void wait_in_chain(void) {
    int value = 0;
    MPI_Request request;
    if (rank == 0) MPI_Bcast(&value, 1, MPI_INT, 0, pair), MPI_Barrier(pair);
    if (rank == 1) MPI_Bcast(&value, 1, MPI_INT, 0, pair), MPI_Recv(&value, 1, MPI_INT, 4, 0, site, MPI_STATUS_IGNORE);
    if (rank == 3) MPI_Irecv(&value, 1, MPI_INT, 2, 0, site, &request), MPI_Wait(&request, MPI_STATUS_IGNORE);
    if (rank == 4) MPI_Barrier(pair);
}

/* Ranks 0 and 1 work in their reduction. Ranks 3 and 4 wait for them, in a collective that rank 2 is not part of. */
static void wait_for_reduction(MPI_Comm others, int has_request) {
    int value = 0;
    MPI_Op operation;
    MPI_Request request;
    MPI_Op_create(reduce_slowly, 1, &operation);
    if (rank < 2 && has_request) {
        MPI_Iallreduce(MPI_IN_PLACE, &value, 1, MPI_INT, operation, pair, &request);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
    }
    if (rank < 2 && !has_request) MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_INT, operation, pair);
    MPI_Barrier(others);
}

static __thread int delays_write;

/* It stands in for a slow interconnect. */
static void interrupt_write(void) {
    if (delays_write) delays_write = 0, fputs("the transfer is in progress\n", stderr), sleep(25);
}

/* Ranks 1, 3 and 4 each receive a native message from rank 0. */
static void wait_for_transfer(void) {
    delays_write = rank == 0;
    for (int peer = 1; peer < 5; peer++)
        if (rank == 0 && peer != 2) MPI_Ssend(NULL, 0, MPI_INT, peer, 0, site);
    if (rank != 0) MPI_Recv(NULL, 0, MPI_INT, 0, 0, site, MPI_STATUS_IGNORE);
}

/* `absent_rank` goes straight to the barrier before the checkpoint. */
static void create_intercommunicator(int absent_rank) {
    MPI_Comm unused;
    if (rank != absent_rank) CHECK(MPI_Intercomm_create(site, 0, MPI_COMM_WORLD, 5, 0, &unused) != MPI_SUCCESS);
    MPI_Barrier(site);
    write_checkpoint();
}

/* Rank 0 computes for longer than the 5 s after which a deadlock ends the site. The remote group is rank 2. */
static void create_with_late_leader(MPI_Comm others) {
    MPI_Comm unused;
    if (rank == 0) sleep(9);
    CHECK(MPI_Intercomm_create(others, 0, site, rank == 2 ? 0 : 2, 0, &unused) == MPI_SUCCESS);
    write_checkpoint();
}

int main(int argument_count, char **arguments) {
    MPI_Comm others;
    /* Open MPI then writes its messages on sockets. */
    if (strcmp(arguments[1], "transfer") == 0)
        setenv("OMPI_MCA_pml", "ob1", 1), setenv("OMPI_MCA_btl", "self,tcp", 1), setenv("OMPI_MCA_btl_tcp_if_include", "lo", 1);
    start_test(MPI_THREAD_SINGLE);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_split(MPI_COMM_WORLD, rank == 5, 0, &site);
    /* A later communicator may get this handle. */
    MPI_Comm_dup(site, &others), MPI_Barrier(others), MPI_Comm_free(&others);
    MPI_Comm_split(site, rank == 2 ? 2 : rank < 2, 0, &pair);
    MPI_Comm_split(site, rank == 2, 0, &others);
    /* A predefined operation gives later waits no other work. */
    MPI_Request request;
    MPI_Ireduce(&rank, &(int){0}, 1, MPI_INT, MPI_SUM, 0, site, &request), MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 5) sleep(1), _exit(1);
    CHECK(MPI_Recv(NULL, 0, MPI_INT, 5, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE) != MPI_SUCCESS);
    if (strncmp(arguments[1], "absent-", 7) == 0) {
        create_intercommunicator(atoi(arguments[1] + 7));
    } else if (strcmp(arguments[1], "late-leader") == 0) {
        create_with_late_leader(others);
    } else if (rank != 2) {
        if (strcmp(arguments[1], "chain") == 0) wait_in_chain();
        else if (strcmp(arguments[1], "transfer") == 0) wait_for_transfer();
        else wait_for_reduction(others, strcmp(arguments[1], "request") == 0);
        write_checkpoint();
    }
    return MPI_Finalize() != MPI_SUCCESS;
}
