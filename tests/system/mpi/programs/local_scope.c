/* Loads the library in its argument as an interpreter does, outside the global scope, and runs it. */
#include <dlfcn.h>
#include <stdio.h>

int main(int argument_count, char **arguments) {
    void *library = dlopen(arguments[argument_count - 1], RTLD_NOW | RTLD_LOCAL);
    if (library == NULL) return fprintf(stderr, "%s\n", dlerror()), 1;
    ((void (*)(void))dlsym(library, "run_collectives"))();
    return 0;
}
