/* With -DTOOL, it is a tool whose wrappers of dlclose and dl_iterate_phdr exclude each other. Where one mutex would
 * deadlock, it exits with status 3. Otherwise it is a program without MPI that loads and closes a library. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <link.h>
#include <unistd.h>

#ifdef TOOL
static __thread int is_in_dlclose;

int dlclose(void *handle) {
    __typeof__(dlclose) *next_function = dlsym(RTLD_NEXT, "dlclose");
    is_in_dlclose = 1;
    int result = next_function(handle);
    return is_in_dlclose = 0, result;
}

int dl_iterate_phdr(int (*callback)(struct dl_phdr_info *, size_t, void *), void *data) {
    static __typeof__(dl_iterate_phdr) *next_function;
    if (is_in_dlclose) _exit(3);
    if (!next_function) next_function = dlsym(RTLD_NEXT, "dl_iterate_phdr");
    return next_function(callback, data);
}
#else
int main(void) {
    void *handle = dlopen("libresolv.so.2", RTLD_NOW);
    return handle == NULL || dlclose(handle) != 0;
}
#endif
