/* Groups, communicator constructors, intercommunicators, attributes, and the calls that cannot span sites. */
#include "check.h"

/* Checks that the peers of `comm` are the world ranks `expected`, by exchanging a message with each. Frees `comm`. */
static void check_peers(MPI_Comm comm, int count, const int *expected) {
    int is_inter, peer_count, translated;
    MPI_Group group, world;
    MPI_Request requests[64];
    MPI_Comm_test_inter(comm, &is_inter);
    (is_inter ? MPI_Comm_remote_size : MPI_Comm_size)(comm, &peer_count);
    (is_inter ? MPI_Comm_remote_group : MPI_Comm_group)(comm, &group);
    MPI_Comm_group(MPI_COMM_WORLD, &world);
    CHECK(peer_count == count);
    for (int peer = 0; peer < count; peer++) {
        MPI_Group_translate_ranks(group, 1, &peer, world, &translated);
        CHECK(translated == expected[peer]);
        MPI_Isend(&rank, 1, MPI_INT, peer, 0, comm, &requests[peer]);
    }
    for (int index = 0; index < count; index++) {
        MPI_Status status;
        MPI_Recv(&translated, 1, MPI_INT, MPI_ANY_SOURCE, 0, comm, &status);
        CHECK(translated == expected[status.MPI_SOURCE]);
    }
    MPI_Waitall(count, requests, MPI_STATUSES_IGNORE);
    MPI_Group_free(&group), MPI_Group_free(&world), MPI_Comm_free(&comm);
    CHECK(comm == MPI_COMM_NULL);
}

static int compare_groups(MPI_Group first, MPI_Group second) {
    int result;
    MPI_Group_compare(first, second, &result);
    return result;
}

static int compare_with_world(MPI_Comm comm) {
    int result;
    MPI_Comm_compare(comm, MPI_COMM_WORLD, &result);
    return result;
}

static void test_groups(void) {
    MPI_Group world, even, odd, result, reversed;
    MPI_Comm comm;
    int value;
    MPI_Comm_group(MPI_COMM_WORLD, &world);
    MPI_Group_range_incl(world, 1, (int[][3]){{0, 3, 2}}, &even);
    MPI_Group_excl(world, 2, (int[]){2, 0}, &odd);
    MPI_Group_range_incl(world, 1, (int[][3]){{3, 0, -1}}, &reversed);
    MPI_Group_rank(odd, &value), CHECK(value == (rank % 2 ? rank / 2 : MPI_UNDEFINED));
    MPI_Group_union(odd, even, &result), CHECK(compare_groups(result, world) == MPI_SIMILAR);
    MPI_Group_difference(world, even, &result), CHECK(compare_groups(result, odd) == MPI_IDENT);
    MPI_Group_range_excl(world, 1, (int[][3]){{1, 3, 2}}, &result), CHECK(compare_groups(result, even) == MPI_IDENT);
    MPI_Group_intersection(odd, even, &result), CHECK(result == MPI_GROUP_EMPTY);
    CHECK(compare_groups(odd, even) == MPI_UNEQUAL);
#ifndef MPI_ABI_VERSION
    CHECK(MPI_Group_f2c(MPI_Group_c2f(odd)) == odd);
#endif
    MPI_Comm_create(MPI_COMM_WORLD, reversed, &comm);
    CHECK(compare_with_world(comm) == MPI_SIMILAR && compare_with_world(MPI_COMM_SELF) == MPI_UNEQUAL);
    check_peers(comm, 4, (int[]){3, 2, 1, 0});
    MPI_Comm_create(MPI_COMM_WORLD, rank % 2 ? odd : even, &comm);
    check_peers(comm, 2, (int[]){rank % 2, rank % 2 + 2});
    MPI_Group_incl(world, 3, (int[]){2, 0, 3}, &result);
    if (rank != 1) MPI_Comm_create_group(MPI_COMM_WORLD, result, 7, &comm), check_peers(comm, 3, (int[]){2, 0, 3});
}

/* `partner` is the rank that shares a group with rank 0. */
static void test_intercommunicator(int partner) {
    int groups[2][2] = {{0, partner}, {partner == 1 ? 2 : 1, partner == 3 ? 2 : 3}}, side = rank != 0 && rank != partner;
    MPI_Comm local, inter, derived;
    MPI_Comm_split(MPI_COMM_WORLD, side, rank, &local);
    MPI_Intercomm_create(local, 1, MPI_COMM_WORLD, groups[!side][1], 3, &inter);
    MPI_Intercomm_merge(inter, !side, &derived);
    check_peers(derived, 4, (int[]){groups[1][0], groups[1][1], 0, partner});
    MPI_Comm_dup(inter, &derived), check_peers(derived, 2, groups[!side]);
    int index = groups[side][1] == rank;
    MPI_Comm_split(inter, index, 0, &derived), check_peers(derived, 1, &groups[!side][index]);
    check_peers(inter, 2, groups[!side]);
    MPI_Comm_free(&local);
}

static int deleted_count;

static int delete_attribute(MPI_Comm comm, int key, void *value, void *state) {
    int comm_size;
    MPI_Comm_size(comm, &comm_size);
    CHECK(comm_size == (comm == MPI_COMM_SELF ? 1 : size));
    /* The callback may communicate across sites, even within MPI_Finalize. */
    MPI_Barrier(MPI_COMM_WORLD);
    deleted_count++;
    return MPI_SUCCESS;
}

static void test_attributes(void) {
    int key, flag, *value;
    MPI_Comm first, second;
    MPI_Request request;
    MPI_Errhandler handler;
    MPI_Comm_create_keyval(MPI_COMM_DUP_FN, delete_attribute, &key, NULL);
    MPI_Comm_dup(MPI_COMM_WORLD, &first);
    MPI_Comm_set_attr(first, key, &rank), MPI_Comm_set_attr(MPI_COMM_SELF, key, NULL);
    MPI_Comm_idup(first, &second, &request), MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Comm_get_attr(second, key, &value, &flag), CHECK(flag && value == &rank && compare_with_world(second) == MPI_CONGRUENT);
    MPI_Comm_get_errhandler(second, &handler), CHECK(handler == MPI_ERRORS_ARE_FATAL), MPI_Errhandler_free(&handler);
    check_peers(second, 4, (int[]){0, 1, 2, 3});
    MPI_Comm_free(&first), CHECK(deleted_count == 2);
    MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_APPNUM, &value, &flag), CHECK(flag && *value == rank / 2);
}

static void test_native_features(void) {
    int value = rank, received = -1, *exposed;
    MPI_Comm comm, site;
    MPI_Win window;
    MPI_File file;
    MPI_Comm_dup(MPI_COMM_WORLD, &comm);
    MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
    int code = MPI_Win_create(&value, sizeof value, 1, MPI_INFO_NULL, comm, &window);
    CHECK(get_error_class(code) == MPI_ERR_UNSUPPORTED_OPERATION && has_error_text(code, "MPI_Win_create"));
    CHECK(has_error_text(MPI_File_open(comm, "unused", MPI_MODE_RDONLY, MPI_INFO_NULL, &file), "MPI_File_open"));
    MPI_Comm_split(comm, rank / 2, 0, &site);
    CHECK(MPI_Win_allocate(64, 1, MPI_INFO_NULL, site, &exposed, &window) == MPI_SUCCESS);
    *exposed = rank;
    MPI_Win_fence(0, window), MPI_Get(&received, 1, MPI_INT, 1 - rank % 2, 0, 1, MPI_INT, window), MPI_Win_fence(0, window);
    CHECK(received == (rank ^ 1)), MPI_Win_free(&window);
    CHECK(MPI_File_open(site, rank < 2 ? "first" : "second", MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, &file) == MPI_SUCCESS);
    CHECK(MPI_File_write_at_all(file, rank % 2 * sizeof value, &value, 1, MPI_INT, MPI_STATUS_IGNORE) == MPI_SUCCESS && MPI_File_close(&file) == MPI_SUCCESS);
    MPI_Comm_free(&site);
    MPI_Comm_split_type(comm, MPI_COMM_TYPE_SHARED, -rank, MPI_INFO_NULL, &site);
    check_peers(site, 2, (int[]){rank | 1, rank & 2});
    MPI_Comm_free(&comm);
}

/* More communicators than fit the look-up table without collisions, with their handles reused by native ones. */
static void test_many_communicators(void) {
    enum { COUNT = 300 };
    MPI_Comm comms[COUNT], reversed;
    MPI_Comm_split(MPI_COMM_WORLD, 0, -rank, &reversed);
    for (int index = 0; index < COUNT; index++) MPI_Comm_dup(reversed, &comms[index]);
    for (int index = 0; index < COUNT; index += 2) MPI_Comm_free(&comms[index]), MPI_Comm_dup(MPI_COMM_SELF, &comms[index]);
    for (int index = 0; index < COUNT; index++) {
        int peer = index % 2 ? (size - 1 - rank) ^ 1 : 0, value;
        MPI_Status status;
        MPI_Sendrecv(&rank, 1, MPI_INT, peer, 0, &value, 1, MPI_INT, peer, 0, comms[index], &status);
        CHECK(value == (rank ^ index % 2) && status.MPI_SOURCE == peer);
        MPI_Comm_free(&comms[index]);
    }
}

int main(void) {
    start_test(MPI_THREAD_SINGLE);
    CHECK(size == 4);
    test_groups();
    for (int partner = 1; partner < 4; partner++) test_intercommunicator(partner);
    test_many_communicators();
    test_attributes();
    test_native_features();
    finish_test();
    return deleted_count != 3;
}
