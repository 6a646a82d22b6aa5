/* Waits that `farlink status` must explain. The argument selects one. It needs exactly 4 ranks. */
#include <pthread.h>

#include "check.h"

#define STEP_COUNT 8

/* Rank 1 waits for a tag that rank 3 does not send. The others wait for those two, natively and in finalize. */
static void receive_wrong_tag(MPI_Comm site) {
    MPI_Comm coupler;
    int value = 0;
    MPI_Comm_dup(MPI_COMM_WORLD, &coupler);
    MPI_Comm_set_name(coupler, "a \"name\"\n\x1b[2J");
    if (rank == 0) {
        MPI_Send(&value, 1, MPI_INT, 1, 8, coupler);
        MPI_Barrier(site);
    } else if (rank == 1) {
        MPI_Recv(&value, 1, MPI_INT, 3, 99, coupler, MPI_STATUS_IGNORE);
    } else if (rank == 3) {
        MPI_Request request;
        MPI_Send(&value, 1, MPI_INT, 1, 7, coupler);
        MPI_Irecv(&value, 1, MPI_INT, MPI_ANY_SOURCE, 5, MPI_COMM_WORLD, &request);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
    }
}

static void *send_after_file(void *unused) {
    while (access("continue", F_OK) != 0) usleep(50000);
    MPI_Send(&rank, 1, MPI_INT, 0, 1, MPI_COMM_WORLD);
    return unused;
}

/* Every main thread is in a call, until a second thread of rank 3 sees the file "continue". */
static void wait_for_thread(void) {
    pthread_t thread;
    int value;
    if (rank == 3) pthread_create(&thread, NULL, send_after_file, NULL);
    if (rank == 0) MPI_Recv(&value, 1, MPI_INT, 3, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 3) pthread_join(thread, NULL);
}

/* The ranks from `first_late_rank` on compute in each step: for half a second, and as long as a busy machine has delayed them. */
static void run_steps(int first_late_rank) {
    double call_seconds = 0;
    for (int step = 0, sum; step < STEP_COUNT; step++) {
        if (rank >= first_late_rank) usleep(1e6 * (0.5 + call_seconds));
        double start_time = MPI_Wtime();
        MPI_Allreduce(&step, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
        call_seconds = MPI_Wtime() - start_time;
    }
}

int main(int argument_count, char **arguments) {
    MPI_Comm site;
    start_test(MPI_THREAD_MULTIPLE);
    CHECK(argument_count == 2 && size == 4);
    MPI_Comm_split(MPI_COMM_WORLD, rank / 2, 0, &site);
    if (strcmp(arguments[1], "wrong_tag") == 0) receive_wrong_tag(site);
    if (strcmp(arguments[1], "thread") == 0) wait_for_thread();
    if (strcmp(arguments[1], "late_rank") == 0) run_steps(3);
    if (strcmp(arguments[1], "late_site") == 0) run_steps(2);
    return finish_test();
}
