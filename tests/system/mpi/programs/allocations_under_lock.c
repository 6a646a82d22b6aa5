/* Counts the allocations in Farlink's callbacks of dl_iterate_phdr, where those of a heap profiler can deadlock.
 * With -DLOADER, it is the program that loads the model with dlopen. With -DMODEL, it is that model.
 * With -DLATE_LOAD, it is a linked program that loads the model before MPI_Finalize. */
#define _GNU_SOURCE
#ifndef MODEL
#include <dlfcn.h>
#include <link.h>
#include <string.h>
#include <sys/single_threaded.h>

void *__libc_malloc(size_t), *__libc_realloc(void *, size_t);
_Atomic int allocation_count;
static __thread int depth;

void *malloc(size_t length) { return allocation_count += depth > 0, __libc_malloc(length); }

void *realloc(void *pointer, size_t length) { return allocation_count += depth > 0, __libc_realloc(pointer, length); }

int dl_iterate_phdr(int (*callback)(struct dl_phdr_info *, size_t, void *), void *data) {
    static __typeof__(dl_iterate_phdr) *next_function;
    struct dl_find_object object;
    if (!next_function) next_function = dlsym(RTLD_NEXT, "dl_iterate_phdr");
    /* The deadlock needs a second thread. */
    int is_farlink = !__libc_single_threaded && _dl_find_object(callback, &object) == 0 && strstr(object.dlfo_link_map->l_name, "farlink") != NULL;
    depth += is_farlink;
    int result = next_function(callback, data);
    return depth -= is_farlink, result;
}
#endif

#ifdef LOADER
#include <pthread.h>
#include <unistd.h>

static void *wait_for_exit(void *argument) {
    for (;;) pause();
}

/* With an argument, a second thread exists before the model loads. */
int main(int argument_count, char **arguments) {
    pthread_t thread;
    if (argument_count > 1 && pthread_create(&thread, NULL, wait_for_exit, NULL) != 0) return 1;
    return ((int (*)(void))dlsym(dlopen("./model.so", RTLD_NOW), "main"))();
}
#else
#include "check.h"

extern _Atomic int allocation_count;

int main(void) {
    start_test(MPI_THREAD_SINGLE);
    if (allocation_count > 0) puts("the start allocates under the lock");
    allocation_count = 0;
    MPI_Barrier(MPI_COMM_WORLD), MPI_Bcast(&size, 1, MPI_INT, 0, MPI_COMM_WORLD);
    CHECK(allocation_count == 0);
    int is_initialized;
    MPI_Initialized(&is_initialized);
    if (allocation_count > 0) printf("MPI_Initialized allocates under the lock %d times\n", allocation_count);
    allocation_count = 0;
#ifdef LATE_LOAD
    CHECK(dlopen("./model.so", RTLD_NOW) != NULL);
#endif
    finish_test();
    if (allocation_count > 0) printf("MPI_Finalize allocates under the lock %d times\n", allocation_count);
    return 0;
}
#endif
