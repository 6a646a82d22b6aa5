/* Processor names, MPI_INFO_ENV, errors without a communicator, and the attributes of MPI_COMM_WORLD in MPI_Finalize. */
#include "check.h"

static int final_sum, world_error_count, self_error_count;

static void test_processor_names(void) {
    char names[4][MPI_MAX_PROCESSOR_NAME] = {0};
    int length;
    MPI_Get_processor_name(names[rank], &length);
    CHECK(length == strlen(names[rank]));
    MPI_Allgather(MPI_IN_PLACE, 0, MPI_CHAR, names, sizeof names[0], MPI_CHAR, MPI_COMM_WORLD);
    CHECK(strcmp(names[0], names[1]) == 0 && strstr(names[0], "@ocean") && strstr(names[2], "@atmosphere"));
}

static void check_process_count(MPI_Info info) {
    char value[16];
    int flag;
    MPI_Info_get(info, "maxprocs", sizeof value - 1, value, &flag);
#ifdef OPEN_MPI
    CHECK(flag);
#endif
    CHECK(!flag || atoi(value) == size);
}

static void count_error(MPI_Comm *comm, int *code, ...) {
    ++*(*comm == MPI_COMM_SELF ? &self_error_count : &world_error_count);
}

/* Farlink detects the first error, and the native library the second. */
static void raise_errors(void) {
    MPI_Group group, subgroup;
    MPI_Datatype datatype;
    MPI_Comm_group(MPI_COMM_WORLD, &group);
    MPI_Group_incl(group, 1, &size, &subgroup);
    MPI_Type_contiguous(-1, MPI_INT, &datatype);
}

static void test_error_targets(void) {
    MPI_Errhandler handler;
    MPI_Comm_create_errhandler(count_error, &handler);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
    raise_errors();
    CHECK(world_error_count == 2);
    MPI_Comm_set_errhandler(MPI_COMM_SELF, handler);
    raise_errors();
#if MPI_VERSION * 10 + MPI_SUBVERSION < 41
    CHECK(world_error_count == 4);
#else
    /* Intel MPI keeps the rule of MPI 3 for its own errors. */
    CHECK(self_error_count >= 1 && self_error_count + world_error_count == 4);
#endif
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_ARE_FATAL);
}

static int sum_ranks(MPI_Comm comm, int key, void *value, void *state) {
    return MPI_Allreduce(&rank, &final_sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
}

int main(void) {
    int key;
    start_test(MPI_THREAD_SINGLE);
    test_processor_names();
    check_process_count(MPI_INFO_ENV);
#if OMPI_MAJOR_VERSION >= 5
    MPI_Info info;
    MPI_Info_create_env(0, NULL, &info);
    check_process_count(info);
#endif
    test_error_targets();
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, sum_ranks, &key, NULL);
#ifdef OPEN_MPI
    /* Open MPI deletes the attributes of MPI_COMM_WORLD after it has finalized, or never. */
    MPI_Comm_set_attr(MPI_COMM_SELF, key, NULL);
#else
    MPI_Comm_set_attr(MPI_COMM_WORLD, key, NULL);
#endif
    finish_test();
    return final_sum != 6;
}
