/* A tool that wraps pwrite64, and resolves the C library's function in its constructor. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>

static ssize_t (*next_pwrite)(int, const void *, size_t, off64_t);

__attribute__((constructor)) static void resolve_function(void) { next_pwrite = dlsym(RTLD_NEXT, "pwrite64"); }

ssize_t pwrite64(int descriptor, const void *data, size_t size, off64_t offset) {
    return next_pwrite(descriptor, data, size, offset);
}
