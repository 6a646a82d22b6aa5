/* As an interpreter does, the program loads a solver with stubs of MPI functions, and then a model that links MPI.
 * With -DSTUBS it is the solver, and with -DSOLVER a second one without the stubs.
 * With an argument, it also tests for MPI first, and loads that library before the model. */
#ifdef STUBS
int MPI_Comm_rank(long comm, int *rank) { return *rank = 0; }

void mpi_gatherv_(void) {}
void mpi_reduce_scatter_(void) {}

int run_solver(void) { return MPI_Comm_rank(0, &(int){1}); }
#elif defined(SOLVER)
int MPI_Comm_rank(long comm, int *rank);

int run_second_solver(void) { return MPI_Comm_rank(0, &(int){1}); }
#else
#include <dlfcn.h>
#include <stdio.h>

int main(int argument_count, char **arguments) {
    int is_initialized = 0, (*test_initialized)(int *) = dlsym(RTLD_DEFAULT, "MPI_Initialized");
    if (argument_count > 1 && test_initialized) test_initialized(&is_initialized);
    int (*run_solver)(void) = dlsym(dlopen("./stubs.so", RTLD_NOW | RTLD_LOCAL), "run_solver");
    if (run_solver() != 0 || is_initialized) return 1;
    if (argument_count > 1 && !dlopen(arguments[1], RTLD_NOW | RTLD_LOCAL)) return 1;
    void *model = dlopen("./model.so", RTLD_NOW | RTLD_LOCAL);
#ifdef LATE_SOLVER
    ((int (*)(int *, char ***))dlsym(model, "MPI_Init"))(0, 0);
    int (*run_second_solver)(void) = dlsym(dlopen("./solver.so", RTLD_NOW | RTLD_LOCAL), "run_second_solver");
    if (dlerror() || run_solver() || run_second_solver()) return 1;
    /* MPICH makes stdout unbuffered, and puts would write the newline separately. */
    return ((int (*)(void))dlsym(model, "MPI_Finalize"))() || fputs("the solvers passed\n", stdout) < 0;
#endif
    void (*run_fortran_model)(void) = dlsym(model, "run_collectives");
    if (run_fortran_model) return run_fortran_model(), 0;
    int (*run_model)(int, char **) = dlsym(model, "main");
    return run_model(argument_count, arguments);
}
#endif
