/* Loads a plugin with RTLD_DEEPBIND, after the library that an argument names. With -DPLUGIN, it is that plugin, which
 * binds MPI_Allreduce before MPI_Init in ways that skip LD_PRELOAD. */
#define _GNU_SOURCE
#include <dlfcn.h>

#ifdef PLUGIN
#include "check.h"

typedef __typeof__(MPI_Allreduce) allreduce_function;

static allreduce_function *volatile copied_address;

__attribute__((constructor)) static void copy_address(void) { copied_address = MPI_Allreduce; }

static int count_ranks(allreduce_function *allreduce) {
    int rank_count = 0;
    return allreduce(&(int){1}, &rank_count, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD), rank_count;
}

int run_plugin(void *plugin) {
    allreduce_function *found_address = dlsym(plugin, "MPI_Allreduce");
#ifdef LATER_LIBRARY
    if (!dlopen(LATER_LIBRARY, RTLD_NOW)) return 1;
#endif
    /* As mpi4py does beside such a plugin, this calls the definition in the global scope, if that has one. */
    __typeof__(MPI_Init) *global_init = dlsym(dlopen(NULL, RTLD_NOW), "MPI_Init");
    (global_init ? global_init : MPI_Init)(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    int rank_counts[] = {count_ranks(found_address), count_ranks(copied_address), count_ranks(MPI_Allreduce)};
    printf("the early addresses count %d, %d and %d ranks\n", rank_counts[0], rank_counts[1], rank_counts[2]);
    return finish_test();
}
#else
int main(int argument_count, char **arguments) {
    if (argument_count > 1 && !dlopen(arguments[1], RTLD_NOW)) return 1;
    void *plugin = dlopen("./plugin.so", RTLD_NOW | RTLD_DEEPBIND);
    return ((int (*)(void *))dlsym(plugin, "run_plugin"))(plugin);
}
#endif
