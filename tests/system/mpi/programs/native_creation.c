/* The native part of the constructors of communicators that span sites. The argument names the case. */
#include <pthread.h>

#include "check.h"

/* Each constructor returns an error while the library has no context id, and works again afterwards. */
static void run_exhausted_contexts(void) {
    enum { MAX_COMM_COUNT = 1 << 16 };
    static MPI_Comm comms[MAX_COMM_COUNT];
    MPI_Comm result;
    int comm_count = 0;
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
    while (MPI_Comm_dup(MPI_COMM_SELF, &comms[comm_count]) == MPI_SUCCESS) CHECK(++comm_count < MAX_COMM_COUNT);
    for (int is_exhausted = 1; is_exhausted >= 0; is_exhausted--) {
        int code = MPI_Comm_split(MPI_COMM_WORLD, 0, 0, &result);
        CHECK(is_exhausted ? has_error_text(code, "Too many communicators") : code == MPI_SUCCESS);
        code = MPI_Cart_create(MPI_COMM_WORLD, 1, &size, &(int){0}, 0, &result);
        CHECK((code != MPI_SUCCESS) == is_exhausted);
        for (int mask = 1; mask <= 2; mask++) {
            code = MPI_Intercomm_create(MPI_COMM_SELF, 0, MPI_COMM_WORLD, rank ^ mask, 0, &result);
            CHECK((code != MPI_SUCCESS) == is_exhausted);
        }
        while (comm_count > 0) MPI_Comm_free(&comms[--comm_count]);
    }
}

/* Only the first site has no context id left. Each constructor fails at every rank, and later calls still match. */
static void run_one_exhausted_site(void) {
    MPI_Comm result, site, intercomm, interleaved, interleaved_intercomm;
    MPI_Group group;
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
    MPI_Comm_group(MPI_COMM_WORLD, &group);
    MPI_Comm_split(MPI_COMM_WORLD, rank / 2, 0, &site);
    MPI_Intercomm_create(site, 0, MPI_COMM_WORLD, rank < 2 ? 2 : 0, 0, &intercomm);
    MPI_Comm_split(MPI_COMM_WORLD, rank % 2, 0, &interleaved);
    MPI_Intercomm_create(interleaved, 0, MPI_COMM_WORLD, 1 - rank % 2, 0, &interleaved_intercomm);
    while (rank < 2 && MPI_Comm_dup(MPI_COMM_SELF, &result) == MPI_SUCCESS) continue;
    CHECK(MPI_Comm_dup(MPI_COMM_WORLD, &result) != MPI_SUCCESS && result == MPI_COMM_NULL);
    CHECK(MPI_Comm_split(MPI_COMM_WORLD, rank == 3 ? MPI_UNDEFINED : 0, 0, &result) != MPI_SUCCESS);
    CHECK(MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &result) != MPI_SUCCESS);
    CHECK(MPI_Comm_create_group(MPI_COMM_WORLD, group, 0, &result) != MPI_SUCCESS);
    CHECK(MPI_Intercomm_create(site, 0, MPI_COMM_WORLD, rank < 2 ? 2 : 0, 0, &result) != MPI_SUCCESS);
    CHECK(MPI_Intercomm_merge(intercomm, 0, &result) != MPI_SUCCESS);
    CHECK(MPI_Comm_split(intercomm, 0, 0, &result) != MPI_SUCCESS);
    CHECK(MPI_Comm_split(interleaved_intercomm, 0, 0, &result) != MPI_SUCCESS);
    long values[4];
    CHECK(MPI_Allgather(&(long){rank}, 1, MPI_LONG, values, 1, MPI_LONG, MPI_COMM_WORLD) == MPI_SUCCESS);
    for (int index = 0; index < 4; index++) CHECK(values[index] == index);
}

static MPI_Comm split_parents[2];

/* World rank `argument` becomes the first member, whose context id determines the native tag. */
static void *split_parent(void *argument) {
    intptr_t first_member = (intptr_t)argument;
    MPI_Comm result;
    MPI_Comm_split(split_parents[first_member], 0, rank != first_member, &result);
    MPI_Barrier(result);
    MPI_Comm_free(&result);
    return NULL;
}

/* Two threads of each rank split different communicators. Their first choices of a native tag are equal. */
static void run_concurrent_splits(void) {
    /* The context ids of consecutive ranks are 2^36 apart, and the native tag is the id modulo 32,749. */
    int earlier_comm_count = (INT64_C(1) << 36) % 32749;
    MPI_Group self_group;
    MPI_Comm_group(MPI_COMM_SELF, &self_group);
    for (int index = 0; index < 2; index++) MPI_Comm_dup(MPI_COMM_WORLD, &split_parents[index]);
    for (int index = 0; rank == 0 && index < earlier_comm_count; index++) {
        MPI_Comm comm;
        MPI_Comm_create_group(MPI_COMM_WORLD, self_group, 0, &comm);
        MPI_Comm_free(&comm);
    }
    for (int round = 0; round < 300; round++) {
        pthread_t threads[2];
        MPI_Barrier(MPI_COMM_WORLD);
        for (intptr_t index = 0; index < 2; index++) pthread_create(&threads[index], NULL, split_parent, (void *)index);
        for (int index = 0; index < 2; index++) pthread_join(threads[index], NULL);
    }
}

int main(int argument_count, char **arguments) {
    int is_concurrent = strcmp(arguments[1], "concurrent_splits") == 0;
    start_test(is_concurrent ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE);
    if (is_concurrent) run_concurrent_splits();
    else if (strcmp(arguments[1], "one_exhausted_site") == 0) run_one_exhausted_site();
    else CHECK(strcmp(arguments[1], "exhausted_contexts") == 0), run_exhausted_contexts();
    return finish_test();
}
