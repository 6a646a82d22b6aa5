/* Calls MPI through addresses whose look-up skips LD_PRELOAD. With -DLIBRARY, it is a plugin. */
#define _GNU_SOURCE
#include <dlfcn.h>

#include "check.h"

typedef __typeof__(MPI_Allreduce) allreduce_function;

static int count_ranks(allreduce_function *allreduce) {
    int rank_count = 0;
    return allreduce(&(int){1}, &rank_count, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD), rank_count;
}

#ifdef LIBRARY
int count_ranks_in_plugin(void) { return count_ranks(MPI_Allreduce); }
#else
int main(int argument_count, char **arguments) {
    Dl_info description;
    dladdr(dlsym(RTLD_DEFAULT, "PMPI_Get_version"), &description);
    void *library = dlopen(description.dli_fname, RTLD_NOW);
    start_test(MPI_THREAD_SINGLE);
    if (argument_count > 2) {
        ((void (*)(void))dlsym(dlopen(arguments[1], RTLD_NOW | RTLD_DEEPBIND), arguments[2]))();
        return finish_test();
    }
    CHECK(count_ranks(dlsym(library, "MPI_Allreduce")) == 4 && count_ranks(dlsym(library, "PMPI_Allreduce")) == 4);
    int (*count_in_plugin)(void) = dlsym(dlopen(arguments[1], RTLD_NOW | RTLD_DEEPBIND), "count_ranks_in_plugin");
    CHECK(count_in_plugin() == 4);
    return finish_test();
}
#endif
