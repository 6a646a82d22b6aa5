/* A coupled program with what `farlink launch` needs: it starts from FARLINK_CHECKPOINT, completes each checkpoint
 * atomically, and ends with a checkpoint after SIGUSR1.
 *
 *   mpicc -O2 -o coupled_model coupled_model.c
 *   coupled_model ocean|atmosphere STEP_COUNT */
#include <errno.h>
#include <inttypes.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

enum { VALUE_COUNT = 4096, CHECKPOINT_INTERVAL = 20, STEP_MICROSECONDS = 10000 };

static uint64_t field[VALUE_COUNT];
static const char *component;
static MPI_Comm component_comm;
static int component_rank, component_size;
static volatile sig_atomic_t has_stop_request;

static void request_stop(int signal_number) {
    (void)signal_number;
    has_stop_request = 1;
}

/* An abort ends the campaign, because another attempt would meet the same error. */
static void require_success(int has_succeeded, const char *path) {
    if (has_succeeded) return;
    perror(path);
    MPI_Abort(MPI_COMM_WORLD, 1);
}

static void read_checkpoint(long step) {
    uint64_t *fields = component_rank == 0 ? malloc(component_size * sizeof field) : NULL;
    if (component_rank == 0) {
        char path[256];
        snprintf(path, sizeof path, "checkpoints/%s/%ld", component, step);
        FILE *file = fopen(path, "rb");
        require_success(file && fread(fields, component_size * sizeof field, 1, file) == 1 && fclose(file) == 0, path);
    }
    MPI_Scatter(fields, VALUE_COUNT, MPI_UINT64_T, field, VALUE_COUNT, MPI_UINT64_T, 0, component_comm);
    free(fields);
}

/* Each attempt writes into a directory of its own, which it creates only once, before its first exchange. After
 * discard_checkpoints.sh has removed it, a rank that returns from a pause cannot complete a checkpoint. */
static char partial_directory[256];

static void create_partial_directory(void) {
    snprintf(partial_directory, sizeof partial_directory, "checkpoints/%s/%s.part", component, getenv("FARLINK_ATTEMPT"));
    require_success(mkdir(partial_directory, 0777) == 0 || errno == EEXIST, partial_directory);
}

/* The file gets the name that list_checkpoints.sh prints only once it is complete. */
static void write_checkpoint(long step) {
    uint64_t *fields = component_rank == 0 ? malloc(component_size * sizeof field) : NULL;
    MPI_Gather(field, VALUE_COUNT, MPI_UINT64_T, fields, VALUE_COUNT, MPI_UINT64_T, 0, component_comm);
    if (component_rank != 0) return;
    char path[256], partial_path[300];
    snprintf(path, sizeof path, "checkpoints/%s/%ld", component, step);
    snprintf(partial_path, sizeof partial_path, "%s/%ld", partial_directory, step);
    FILE *file = fopen(partial_path, "wb");
    require_success(file && fwrite(fields, component_size * sizeof field, 1, file) == 1, partial_path);
    require_success(fflush(file) == 0 && fsync(fileno(file)) == 0 && fclose(file) == 0, partial_path);
    require_success(rename(partial_path, path) == 0, path);
    printf("%s has written checkpoint %ld\n", component, step);
    free(fields);
}

/* Each value comes to depend on all ranks, and on the number of every step. */
static void advance_field(long step, int rank, int size) {
    static uint64_t received[VALUE_COUNT];
    MPI_Sendrecv(field, VALUE_COUNT, MPI_UINT64_T, (rank + 1) % size, 0, received, VALUE_COUNT, MPI_UINT64_T,
                 (rank + size - 1) % size, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int index = 0; index < VALUE_COUNT; index++) {
        field[index] = field[index] * 6364136223846793005u + (received[index] >> 7) + step;
    }
    usleep(STEP_MICROSECONDS);
}

int main(int argument_count, char **arguments) {
    if (argument_count != 3) {
        fputs("usage: coupled_model ocean|atmosphere STEP_COUNT\n", stderr);
        return 2;
    }
    /* The signal may arrive as soon as MPI_Init has joined the other site. */
    sigaction(SIGUSR1, &(struct sigaction){.sa_handler = request_stop, .sa_flags = SA_RESTART}, NULL);
    setvbuf(stdout, NULL, _IOLBF, 0);
    int rank, size, must_stop = 0;
    MPI_Init(&argument_count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    component = arguments[1];
    MPI_Comm_split(MPI_COMM_WORLD, strcmp(component, "ocean") == 0, rank, &component_comm);
    MPI_Comm_rank(component_comm, &component_rank);
    MPI_Comm_size(component_comm, &component_size);

    /* Without `farlink launch`, the program runs from the initial state and writes no checkpoint. */
    const char *checkpoint = getenv("FARLINK_CHECKPOINT");
    long step = checkpoint ? atol(checkpoint) : 0;
    const long step_count = atol(arguments[2]);
    for (int index = 0; index < VALUE_COUNT; index++) field[index] = (uint64_t)rank * VALUE_COUNT + index;
    if (checkpoint && component_rank == 0) create_partial_directory();
    if (step > 0) read_checkpoint(step);
    while (step < step_count && !must_stop) {
        advance_field(++step, rank, size);
        /* The ranks get the signal at different times, and must stop at one step. */
        must_stop = has_stop_request;
        MPI_Allreduce(MPI_IN_PLACE, &must_stop, 1, MPI_INT, MPI_LOR, MPI_COMM_WORLD);
        if (checkpoint && (must_stop || step == step_count || step % CHECKPOINT_INTERVAL == 0)) write_checkpoint(step);
    }

    uint64_t checksum = 0;
    for (int index = 0; index < VALUE_COUNT; index++) checksum = checksum * 31 + field[index];
    MPI_Allreduce(MPI_IN_PLACE, &checksum, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
    if (rank == 0) printf("step %ld has the checksum %016" PRIx64 "\n", step, checksum);
    return MPI_Finalize();
}
