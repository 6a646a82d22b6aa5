/* The last rank dies around a constructor, under MPI_ERRORS_RETURN and a launcher that keeps the survivors running.
 * The arguments are the constructor and the time of the death. Each survivor that gets an error writes a checkpoint. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>

#include "check.h"

static int dies_in_native_call, is_peer_of_death, waits_for_peer;

/* Open MPI calls this in each blocking creation. */
int ompi_comm_nextcid(void *a, void *b, void *c, void *d, void *e, intptr_t f, intptr_t g) {
    /* A peer that learns of the death before it enters this call would return an error instead. */
    if (is_peer_of_death) fclose(fopen("peer-entered", "w"));
    while (dies_in_native_call && waits_for_peer && unlink("peer-entered") != 0) usleep(1000);
    if (dies_in_native_call) raise(SIGKILL);
    return ((__typeof__(ompi_comm_nextcid) *)dlsym(RTLD_NEXT, "ompi_comm_nextcid"))(a, b, c, d, e, f, g);
}

static void pause_rank(int signal_number) { sleep(2); }

int main(int argument_count, char **arguments) {
    const char *constructor = arguments[1], *time = arguments[2];
    MPI_Comm site, created;
    start_test(MPI_THREAD_SINGLE);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_split(MPI_COMM_WORLD, rank < size / 2, 0, &site);
    MPI_Barrier(MPI_COMM_WORLD);
    int is_killed = rank == size - 1, is_first_site = rank < size / 2;
    if (strcmp(time, "before") == 0 && is_killed) usleep(300000), raise(SIGKILL);
    waits_for_peer = strcmp(time, "native") == 0;
    dies_in_native_call = (waits_for_peer || strcmp(time, "vote") == 0) && is_killed;
    is_peer_of_death = waits_for_peer && rank == size - 2;
    /* Rank 1 contributes and pauses. It then knows of the death, but rank 0 has already completed the agreement. */
    if (strcmp(time, "after") == 0 && rank == 1) signal(SIGALRM, pause_rank), ualarm(200000, 0);
    if (strcmp(time, "after") == 0 && rank != 1) usleep(500000);
    /* The rank that is killed leads its site's group in the variant "leader". */
    int kills_leader = strcmp(constructor, "leader") == 0;
    int local_leader = is_first_site ? 0 : kills_leader, remote_leader = is_first_site ? size / 2 + kills_leader : 0;
    int code = strcmp(constructor, "dup") == 0     ? MPI_Comm_dup(MPI_COMM_WORLD, &created)
               : strcmp(constructor, "split") == 0 ? MPI_Comm_split(MPI_COMM_WORLD, 0, -rank, &created)
                                                   : MPI_Intercomm_create(site, local_leader, MPI_COMM_WORLD, remote_leader, 0, &created);
    if (is_killed) raise(SIGKILL);
    CHECK(code != MPI_SUCCESS || (strcmp(time, "before") != 0 && MPI_Barrier(created) != MPI_SUCCESS));
    write_checkpoint();
    sleep(1);
    _exit(0);
}
