# A library without `_init` lost its private stubs silently

[Hidden exports](hidden-exports.md) have since replaced this mechanism, and closed its open cases.

**Found by** reading: it was a listed limit of the [load hook](bug-failed-redirection.md).

**Symptom.** A solver that was linked with `-nostartfiles` loaded after MPICH. Its `MPI_Comm_size` gave 4 instead of its stub's 1, and the job succeeded.

**Cause.** No object of that `dlopen` called the hook, so the solver's references stayed bound to Farlink's exports.

**Fix.** It is an error, and not the right result. `MPI_Init` and `MPI_Finalize` inspect the objects that the hook has not seen, and end the job if one of them may have
reached an export instead of its stub. Unless MPI is in the global scope, an export of `dlclose` inspects them too, and records the refusal for those two calls.
It also binds their lazy references, which a destructor may call.

Three more cases gave the whole job's size silently, and now fail:

- The program moves MPI into the global scope after the solver's load. Nothing shows which came first, so both orders fail unless a hook or `MPI_Init` ran between them.
- The solver copies a function's address before `MPI_Init` or a later hook corrects its references. Only slots of the procedure linkage table now count as corrected in time.
- The solver hands out such an address, and is unloaded, even before MPI loads.

Two later fixes closed the remaining listed cases:

- A plugin with `RTLD_DEEPBIND` unloaded the solver with the C library's `dlclose`. Unless MPI is linked, the hook's first call now points each version of that symbol to a
  function that inspects. That function calls the C library directly, because the next `dlclose` may be a tool's wrapper that calls it. Farlink's own closes skip the inspection.
- The solver loaded after `MPI_Finalize`, and its `MPI_Initialized` gave 1 instead of 0. `MPI_Finalize` now registers an exit handler that repeats its check, prints the cause
  and replaces a status of 0 with 1. It skips forked children, which may have inherited a lock. A program that has not joined already fails in `farlink exec`.

**What failed.** The first fix checked only in `MPI_Init` and `MPI_Finalize`. The error came after the wrong result, and not at all if the program had unloaded the solver or
reopened MPI with `RTLD_GLOBAL`. A draft of it kept every object loaded with `RTLD_NOLOAD`, which in a destructor might run constructors again.

The second fix checked in each MPI call, which [caused five hangs](bug-hangs-in-check-of-each-call.md). A draft of it stopped checking once a hook saw MPI in the global scope, although that hook had found a lost stub. A new test showed the error in `MPI_Finalize` again.
The tests of stubs cannot run under Open MPI 4: its `MPI_Init` makes the library global, so a later solver calls the real function natively too.

**Wrong guesses.** That such a library also reaches native C functions with
`RTLD_DEEPBIND` after `MPI_Init`. The symbol table is redirected by then, so it spans the sites, or gets its stubs.

**Rejected, without a trial.** Passing the call to the stub if its return address is in the solver. A tail call by the solver, or by a callback of the model, has the other's
return address, which would be a new wrong answer.

**Cost.** Each `dlclose` reads the count of loads unless MPI is global; not timed. A process that does not link MPI writes one page of the C library's symbol table. With `RTLD_NOW`, such a solver fails the job even if it makes no call.

**Still open.** The program is correct, and aborts, only after the wrong result. There is no error for a solver that loads after `MPI_Finalize` if the exit handler does not
check it: after `_exit`, in a forked child, or if a later handler loads it. By reading, two more cases have none. The executable links MPI's C library but loads its Fortran
bindings privately, and a `dlclose` that skips `LD_PRELOAD` unloads a solver with Fortran stubs. Or Open MPI's Fortran library is built without `_init`.

**Tests.** Those in `load_hook` with `without_an_init_function`, `its_stub` or `lost_stubs` in their names, `calls_of_another_thread_disturb_neither_loads_nor_forks`,
`wrapper_of_dlclose_may_precede_or_follow_the_preloaded_library` and `known_issue_stubs_that_are_lost_after_finalize_give_no_error_without_exit_handlers`.
