/* With -DLIBRARY, a linked library whose constructor takes MPI_Allreduce from a handle, after MPI_Init with -DEARLY_INIT.
 * With -DOPENER, one whose constructor loads that library. With -DTRACER, a tool that replaces gprof's runtime. */
#define _GNU_SOURCE
#include <dlfcn.h>

#ifdef LIBRARY
#include "check.h"

static __typeof__(MPI_Allreduce) *allreduce;

__attribute__((constructor)) static void resolve_function(void) {
#ifdef EARLY_INIT
    MPI_Init(NULL, NULL);
#endif
    allreduce = dlsym(dlopen("./model.so", RTLD_NOW), "MPI_Allreduce");
}

int run_model(void) {
#ifndef EARLY_INIT
    MPI_Init(NULL, NULL);
#endif
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    int rank_count = 0;
    allreduce(&(int){1}, &rank_count, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    CHECK(rank_count == 4);
    return finish_test();
}
#elif defined(OPENER)
static void *model;

__attribute__((constructor)) static void load_model(void) { model = dlopen("./model.so", RTLD_NOW); }

int run_model(void) { return ((int (*)(void))dlsym(model, "run_model"))(); }
#elif defined(TRACER)
void __monstartup(unsigned long start_address, unsigned long end_address) {}

void _mcleanup(void) {}
#else
int run_model(void);

int main(void) { return run_model(); }
#endif
