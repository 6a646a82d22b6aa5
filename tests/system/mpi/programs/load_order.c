/* Each argument is a step: "MODE:PATH" loads a library, and any other calls that function of the first library that has
 * it, which must return 0. "unload" closes the last library, with the first one's close_library if it has that.
 * The macros select one of the libraries. Handles are those of MPICH. */
#define WORLD_HANDLE 0x44000000
#if defined(STUBS)
int MPI_Comm_size(int comm, int *size) { return *size = 1, 0; }
int MPI_Initialized(int *flag) { return *flag = 0, 0; }
#ifdef INITIALIZER
int MPI_Init(int *argument_count, char ***arguments) { return 0; }
int start_solver(void) { return MPI_Init(0, 0); }
#endif
#elif defined(SOLVER)
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <stdio.h>

int MPI_Comm_size(int comm, int *size);

#ifdef COPIED_ADDRESS
static int (*volatile size_function)(int, int *);

__attribute__((constructor)) static void copy_address(void) { size_function = MPI_Comm_size; }
void *get_size_function(void) { return size_function; }
#define MPI_Comm_size size_function
#endif

static int get_size(void) {
    int size = 0;
    MPI_Comm_size(WORLD_HANDLE, &size);
    return size;
}

int expect_stub(void) { return get_size() != 1; }
int expect_job(void) { return get_size() != 4; }
int expect_no_loader_error(void) { return expect_stub() || dlerror(); }

#ifdef INITIALIZATION_QUERY
int MPI_Initialized(int *flag);

int print_initialization(void) {
    int flag = -1;
    MPI_Initialized(&flag);
    return printf("the solver's flag is %d\n", flag) < 0;
}
#endif

#ifdef DESTRUCTOR
__attribute__((destructor)) static void print_size(void) { printf("the destructor's size is %d\n", get_size()); }
#endif

#ifdef WORKER
static void *run_worker(void *argument) { return get_size(), argument; }

__attribute__((constructor)) static void wait_for_worker(void) {
    pthread_t worker;
    pthread_create(&worker, NULL, run_worker, NULL);
    if (pthread_timedjoin_np(worker, NULL, &(struct timespec){time(NULL) + 5})) puts("the worker is blocked");
}
#endif
#elif defined(SIXTEEN_REFERENCES)
#define DEFINE_STUB(name) int name(void) { return 0; } int call_##name(void) { return name(); }
DEFINE_STUB(MPI_Send) DEFINE_STUB(MPI_Recv) DEFINE_STUB(MPI_Isend) DEFINE_STUB(MPI_Irecv)
DEFINE_STUB(MPI_Wait) DEFINE_STUB(MPI_Test) DEFINE_STUB(MPI_Probe) DEFINE_STUB(MPI_Iprobe)
DEFINE_STUB(MPI_Bcast) DEFINE_STUB(MPI_Barrier) DEFINE_STUB(MPI_Reduce) DEFINE_STUB(MPI_Scan)
DEFINE_STUB(MPI_Gather) DEFINE_STUB(MPI_Scatter) DEFINE_STUB(MPI_Allgather) DEFINE_STUB(MPI_Alltoall)
#elif defined(UNRESOLVED)
void call_missing_function(void);

void call_function(void) { call_missing_function(); }
#elif defined(OPENER)
#include <dlfcn.h>

__attribute__((constructor)) static void load_stubs(void) { dlopen("./stubs.so", RTLD_NOW); }
#elif defined(TRANSACTION)
__attribute__((transaction_safe)) int get_zero(void) { return 0; }
#elif defined(TRANSACTION_RUNTIME)
#include <stdio.h>

void _ITM_deregisterTMCloneTable(void *table) { fputs("a table is deregistered\n", stdout); }
#elif defined(CLOSER)
#include <dlfcn.h>

#if defined(OLD_VERSION) && defined(__x86_64__)
__asm__(".symver dlclose, dlclose@GLIBC_2.2.5");
#endif

int close_library(void *handle) { return dlclose(handle); }
#elif defined(FAILING_LOADER)
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>

static int is_enabled;

/* The alarm ends a dlclose that waits for the loads to stop. */
int start_failing_loads(void) { return dlopen("./unresolved.so", RTLD_NOW), is_enabled = 1, alarm(20), 0; }
int stop_failing_loads(void) { return is_enabled = 0, alarm(0), 0; }

/* A load fails whenever the caller waits for the dynamic linker's lock, as if another thread had taken that first. */
int dladdr(const void *address, Dl_info *description) {
    if (is_enabled) dlopen("./unresolved.so", RTLD_NOW);
    return ((int (*)(const void *, Dl_info *))dlsym(RTLD_NEXT, "dladdr"))(address, description);
}
#elif defined(CLOSE_WRAPPER)
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>

int dlclose(void *handle) {
    puts("the tool has seen dlclose");
    return ((int (*)(void *))dlsym(RTLD_NEXT, "dlclose"))(handle);
}
#elif defined(LOOKUP_WRAPPER)
#define _GNU_SOURCE
#include <dlfcn.h>

/* RTLD_NEXT now refers to this library. */
void *dlsym(void *handle, const char *name) {
    void *(*next_function)(void *, const char *) = dlvsym(RTLD_NEXT, "dlsym", "GLIBC_2.34");
    void *volatile address = next_function(handle, name);
    return address;
}
#elif defined(LOCKER)
#include <dlfcn.h>

__attribute__((constructor, destructor)) static void use_model_mutex(void) {
    void *model = dlopen("./model.so", RTLD_NOW);
    ((void (*)(void))dlsym(model, "lock_mutex"))();
    ((void (*)(void))dlsym(model, "unlock_mutex"))();
    dlclose(model);
}
#elif defined(MODEL)
#include <mpi.h>
#include <pthread.h>
#include <unistd.h>

int start_model(void) { return MPI_Init(0, 0); }

int query_rank(void) { return MPI_Comm_rank(MPI_COMM_WORLD, &(int){0}); }

int query_size(void) { return MPI_Comm_size(MPI_COMM_WORLD, &(int){0}); }

#ifdef FORTRAN_QUERY
void mpi_allgatherv_(int *, int *, int *, int *, int *, int *, int *, int *, int *);

static int gather_in_fortran(void) {
    int integer = MPI_Type_c2f(MPI_INTEGER), self = MPI_Comm_c2f(MPI_COMM_SELF), one = 1, zero = 0, result, error;
    return mpi_allgatherv_(&one, &one, &integer, &result, &one, &zero, &integer, &self, &error), error;
}

static int (*holder_query)(void) = gather_in_fortran;
#else
static int (*holder_query)(void) = query_rank;
#endif

int select_size_query(void) { return holder_query = query_size, 0; }

static pthread_t poller;
static _Atomic int is_stopped;

static void *poll_rank(void *argument) {
    while (!is_stopped) query_rank();
    return argument;
}

int start_poller(void) {
    return MPI_Init_thread(0, 0, MPI_THREAD_SERIALIZED, &(int){0}) || pthread_create(&poller, 0, poll_rank, 0);
}

int stop_poller(void) { return is_stopped = 1, pthread_join(poller, 0); }

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static _Atomic int is_mutex_held, is_mutex_requested;
static unsigned lock_timeout_s = 20;

int shorten_lock_timeout(void) { return lock_timeout_s = 3, 0; }

/* The alarm ends a deadlock. */
void lock_mutex(void) { is_mutex_requested = 1, alarm(lock_timeout_s), pthread_mutex_lock(&mutex), alarm(0); }
void unlock_mutex(void) { pthread_mutex_unlock(&mutex); }
int register_fork_handlers(void) { return pthread_atfork(lock_mutex, unlock_mutex, unlock_mutex); }

/* Calls MPI while another thread waits for the mutex. */
static void *query_rank_under_mutex(void *argument) {
    pthread_mutex_lock(&mutex);
    for (is_mutex_held = 1; !is_mutex_requested;) usleep(1000);
    return holder_query(), unlock_mutex(), argument;
}

int start_mutex_holder(void) {
    if (MPI_Init_thread(0, 0, MPI_THREAD_SERIALIZED, &(int){0})) return 1;
    if (pthread_create(&poller, 0, query_rank_under_mutex, 0)) return 1;
    while (!is_mutex_held) usleep(1000);
    return 0;
}

int finish_model(void) {
    int sum;
    MPI_Allreduce(&(int){1}, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    return MPI_Finalize() || sum != 4;
}
#elif !defined(EMPTY)
#define _GNU_SOURCE
#include <dlfcn.h>
#include <link.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

static int reload_solver(void) {
    for (int iteration = 0; iteration < 500; iteration++) {
        void *solver = dlopen("./solver.so", iteration % 2 ? RTLD_LAZY : RTLD_NOW);
        if (((int (*)(void))dlsym(solver, "expect_stub"))() || dlclose(solver)) return 1;
    }
    return 0;
}

static int skip_object(struct dl_phdr_info *object, size_t size, void *argument) { return 0; }

/* Each child takes the lock of the list of objects, as dlopen does. */
static int fork_children(void) {
    for (int iteration = 0, status; iteration < 100; iteration++) {
        if (iteration % 2) dlclose(dlopen("./solver.so", RTLD_NOW));
        pid_t child = fork();
        if (!child) alarm(20), _exit(dl_iterate_phdr(skip_object, NULL));
        if (waitpid(child, &status, 0) != child || status) return 1;
    }
    return 0;
}

static _Atomic int is_thread_busy;

static int hold_object_list(struct dl_phdr_info *object, size_t size, void *argument) {
    for (is_thread_busy = 1; is_thread_busy;) usleep(1000);
    return 1;
}

static void *run_list_holder(void *argument) { return dl_iterate_phdr(hold_object_list, NULL), argument; }

/* The child inherits the lock of the list of objects. It closes a second handle of the object with path, and exits. */
static int close_in_child(const char *path) {
    void *handle = dlopen(path, RTLD_NOW | RTLD_NOLOAD);
    pthread_t holder;
    if (!handle || pthread_create(&holder, NULL, run_list_holder, NULL)) return 1;
    while (!is_thread_busy) usleep(1000);
    fflush(stdout);
    pid_t child = fork();
    if (!child) alarm(5), exit(dlclose(handle));
    int status;
    waitpid(child, &status, 0);
    printf("the child's status is %d\n", status);
    return is_thread_busy = 0, pthread_join(holder, NULL);
}

static int close_linked_library_in_child(void) { return close_in_child("libc.so.6"); }
static int close_model_in_child(void) { return close_in_child("./model.so"); }

static int exit_without_handlers(void) { fflush(stdout), _exit(0); }

static int (*saved_function)(int, int *);

static int expect_stub_from_saved_function(void) {
    int size = 0;
    return saved_function(WORLD_HANDLE, &size) || size != 1;
}

int main(int argument_count, char **arguments) {
    void *handles[argument_count];
    int handle_count = 0;
    for (int index = 1; index < argument_count; index++) {
        char *step = arguments[index], *path = strchr(step, ':');
        if (path) {
            *path++ = 0;
            int mode = strstr(step, "lazy") ? RTLD_LAZY : RTLD_NOW;
            mode |= (strstr(step, "global") ? RTLD_GLOBAL : 0) | (strstr(step, "deep") ? RTLD_DEEPBIND : 0);
            void *handle = dlopen(path, mode);
            if (!handle != !strcmp(step, "failing")) return printf("unexpected result of dlopen for %s\n", path), 1;
            if (handle) handles[handle_count++] = handle;
            continue;
        }
        if (!strcmp(step, "unload")) {
            int (*close_library)(void *) = dlsym(handles[0], "close_library");
            if ((close_library ? close_library : dlclose)(handles[--handle_count]) || dlerror()) return puts("dlclose has failed"), 1;
            continue;
        }
        if (!strcmp(step, "save_function")) {
            saved_function = ((void *(*)(void))dlsym(handles[handle_count - 1], "get_size_function"))();
            continue;
        }
        int (*function)(void) = NULL;
        if (!strcmp(step, "reload_solver")) function = reload_solver;
        if (!strcmp(step, "fork_children")) function = fork_children;
        if (!strcmp(step, "close_linked_library_in_child")) function = close_linked_library_in_child;
        if (!strcmp(step, "close_model_in_child")) function = close_model_in_child;
        if (!strcmp(step, "exit_without_handlers")) function = exit_without_handlers;
        if (!strcmp(step, "expect_stub_from_saved_function")) function = expect_stub_from_saved_function;
        for (int handle = 0; handle < handle_count && !function; handle++) function = dlsym(handles[handle], step);
        if (function()) return printf("step %d, %s, has failed\n", index, step), 1;
    }
    struct rusage usage;
    getrusage(RUSAGE_THREAD, &usage);
    printf("the steps passed after %ld s of user time\n", (long)usage.ru_utime.tv_sec);
}
#endif
