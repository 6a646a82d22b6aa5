/* A module whose constructor and destructor make every MPI call. With -DLOADER, the program that loads and unloads it. */
#ifdef LOADER
#include <dlfcn.h>

int main(void) { return dlclose(dlopen("./module.so", RTLD_NOW)); }
#else
#include <nss.h>
#include <signal.h>

#include "check.h"

__attribute__((constructor)) static void start_module(void) {
    MPI_Comm duplicate;
    int sum;
#ifdef NAME_SERVICE
    /* The library's own lookups end at "files", and do not load name_service.c. */
    __nss_configure_lookup("hosts", "files literal");
#elif defined(HOST_SERVICES)
    __nss_configure_lookup("hosts", HOST_SERVICES);
#endif
    start_test(MPI_THREAD_SINGLE);
#ifdef PAUSE
    if (rank == 1) raise(SIGSTOP);
    if (rank == 0) pause();
#endif
    MPI_Comm_dup(MPI_COMM_WORLD, &duplicate);
    for (int round = 0; round < 200; round++) MPI_Allreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, duplicate), CHECK(sum == 6);
}

__attribute__((destructor)) static void stop_module(void) { finish_test(); }
#endif
