/* The first rank of a site spawns a process, and merges with it. The argument names the case. */
#include "check.h"

/* At the second site, a world rank differs from the native one. */
enum { PARENT_RANK = 2 };

static int get_group_size(MPI_Group group) {
    int member_count;
    return MPI_Group_size(group, &member_count), member_count;
}

static void check_groups(MPI_Comm merged) {
    MPI_Group merged_group, world_group, result;
    int ranks[4] = {0, 1, 2, 3}, translated[4], similarity;
    MPI_Comm_group(merged, &merged_group), MPI_Comm_group(MPI_COMM_WORLD, &world_group);
    MPI_Group_translate_ranks(merged_group, 2, ranks, world_group, translated);
    CHECK(translated[0] == PARENT_RANK && translated[1] == MPI_UNDEFINED);
    MPI_Group_translate_ranks(world_group, 4, ranks, merged_group, translated);
    for (int index = 0; index < 4; index++) CHECK(translated[index] == (index == PARENT_RANK ? 0 : MPI_UNDEFINED));
    MPI_Group_compare(world_group, merged_group, &similarity), CHECK(similarity == MPI_UNEQUAL);
    MPI_Group_intersection(merged_group, world_group, &result), CHECK(get_group_size(result) == 1);
    MPI_Group_difference(world_group, merged_group, &result), CHECK(get_group_size(result) == 3);
    MPI_Group_difference(merged_group, world_group, &result), CHECK(get_group_size(result) == 1);
    MPI_Group_translate_ranks(result, 1, ranks, merged_group, translated), CHECK(translated[0] == 1);
}

static void check_intercommunicator(MPI_Comm local, MPI_Comm peer, int remote_leader, int expected_size) {
    MPI_Comm intercommunicator;
    int remote_size;
    MPI_Intercomm_create(local, 0, peer, remote_leader, 7, &intercommunicator);
    MPI_Comm_remote_size(intercommunicator, &remote_size), CHECK(remote_size == expected_size);
    MPI_Barrier(intercommunicator), MPI_Comm_disconnect(&intercommunicator);
}

int main(int argument_count, char **arguments) {
    MPI_Comm link, site = MPI_COMM_NULL, merged = MPI_COMM_SELF;
    MPI_Init(NULL, NULL), MPI_Comm_get_parent(&link), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    int is_child = link != MPI_COMM_NULL, is_merged = is_child || rank == PARENT_RANK;
    if (!is_child) MPI_Comm_split(MPI_COMM_WORLD, rank / 2, 0, &site);
    if (rank == PARENT_RANK) MPI_Comm_spawn(arguments[0], arguments + 1, 1, MPI_INFO_NULL, 0, MPI_COMM_SELF, &link, MPI_ERRCODES_IGNORE);
    if (is_merged) MPI_Intercomm_merge(link, is_child, &merged);
    if (strcmp(arguments[1], "groups") == 0 && rank == PARENT_RANK) check_groups(merged);
    if (strcmp(arguments[1], "site") == 0 && (is_child || rank >= PARENT_RANK)) {
        check_intercommunicator(merged, site, (rank ^ 1) % 2, is_merged ? 1 : 2);
        check_intercommunicator(merged, MPI_COMM_WORLD, rank ^ 1, is_merged ? 1 : 2);
    }
    if (strcmp(arguments[1], "sites") == 0 && rank % 2 == 0) check_intercommunicator(merged, MPI_COMM_WORLD, rank ^ 2, 0);
    if (is_merged) MPI_Comm_free(&merged), MPI_Comm_disconnect(&link);
    return is_child ? MPI_Finalize() : finish_test();
}
