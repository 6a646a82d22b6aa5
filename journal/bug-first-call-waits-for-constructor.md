# The first call of an MPI function waited for another thread's constructor

**Found by** the test of [another hang](bug-hangs-in-check-of-each-call.md).

**Symptom.** A constructor under `dlopen` waited for a mutex whose holder made the process's first `MPI_Comm_rank`. Neither returned.

**Cause.** A function's first call looked for a profiling tool with `dlsym`, whose lock `dlopen` holds during constructors.

**Fix.** The call first reads the objects' symbol tables. If only MPI libraries define the name, there is no tool. For a linked MPI it reads only the objects of the
process's start, without any lock. Otherwise it takes the lock of `dl_iterate_phdr` once for each function, which no constructor holds.

**Rejected, without a trial.** Resolving every function in `MPI_Init`: that would miss Fortran bindings and tools that load later.

**Still open.** If a tool, a stub or a Fortran binding defines the name, the choice depends on the global scope, which only `dlsym` reports. The first lazy call of a
stub waits for the same reason: `RTLD_GLOBAL` on a loaded library changes no symbol table and calls no hook. Other first uses of `dlsym`, as for a function that MPI lacks, were not changed.

**Tests.** `load_hook::constructor_may_wait_for_the_first_call_of_a_function_on_another_thread`, `known_issue_first_call_of_a_function_waits_for_a_constructor_on_another_thread`
and `known_issue_lazy_call_of_a_stub_waits_for_a_constructor_on_another_thread`.
