/* With LIBRARY, a variant of Open MPI whose private structures fail their verification. Otherwise, a program for it. */
#define _GNU_SOURCE
#include <dlfcn.h>

#include "check.h"

#ifdef LIBRARY
int PMPI_Init(int *argument_count, char ***arguments) {
    return PMPI_Init_thread(argument_count, arguments, MPI_THREAD_SINGLE, &(int){0});
}

int PMPI_Get_version(int *version, int *subversion) { return *version = MPI_VERSION, *subversion = MPI_SUBVERSION, 0; }

int PMPI_Comm_set_name(MPI_Comm comm, const char *name) { return MPI_SUCCESS; }

/* The first call is that of the verification. */
int ompi_attr_delete_all(int kind, void *object, void *table) {
    static int call_count;
    int (*delete_all)(int, void *, void *) = dlsym(RTLD_NEXT, "ompi_attr_delete_all");
    return call_count++ == 0 ? MPI_SUCCESS : delete_all(kind, object, table);
}
#else
static MPI_Comm site;
static int callback_count;

static int is_refusal(int code, const char *calls) {
    return get_error_class(code) == MPI_ERR_UNSUPPORTED_OPERATION && has_error_text(code, calls);
}

static int communicate_on_delete(MPI_Comm comm, int key, void *value, void *state) {
    CHECK(MPI_Barrier(site) == MPI_SUCCESS && has_error_text(MPI_Barrier(MPI_COMM_WORLD), "finalize"));
    callback_count++;
    return rank == 0 ? MPI_ERR_OTHER : MPI_SUCCESS;
}

int main(void) {
    int key;
    MPI_Comm created;
    start_test(MPI_THREAD_MULTIPLE);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
    MPI_Comm_split(MPI_COMM_WORLD, rank / 2, 0, &site);
    CHECK(MPI_Intercomm_create(site, 0, MPI_COMM_WORLD, (rank ^ 2) & 2, 0, &created) == MPI_SUCCESS);
    CHECK(MPI_Comm_free(&created) == MPI_SUCCESS);
    CHECK(is_refusal(MPI_Intercomm_create(MPI_COMM_SELF, 0, MPI_COMM_WORLD, rank ^ 1, 0, &created), "an intercommunicator within one site"));
    CHECK(is_refusal(MPI_Intercomm_create(MPI_COMM_SELF, 0, site, 1 - rank % 2, 0, &created), "under MPI_THREAD_MULTIPLE"));
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, communicate_on_delete, &key, NULL);
    MPI_Comm_set_attr(MPI_COMM_SELF, key, NULL);
    finish_test();
    return callback_count != 1;
}
#endif
