# The check for lost stubs in each MPI call hung ordinary programs

**Found by** an independent, model-run test of the fix for [lost stubs](bug-stubs-without-init-function.md). No release had that check.

**Symptom.** With a privately loaded MPI, as under mpi4py, five programs hung without an error.

**Cause.** Each call read the count of loads with `dl_iterate_phdr`, under a lock against `fork`, and inspected the objects after a load.

| Program | Deadlock |
| --- | --- |
| Polls under the gperftools profiler | The signal handler's unwinder took the lock of `dl_iterate_phdr`, whose acquisition it had interrupted |
| Calls MPI under a mutex that its `pthread_atfork` handler takes | Farlink's handler took the two locks in the opposite order |
| Forks after a `dlopen` while a thread polls | The child inherited the lock of `dl_iterate_phdr` |
| Loads a plugin with stubs, whose constructor takes a mutex that an MPI caller holds | The call waited for that `dlopen` |
| Calls `MPI_Comm_rank` in a signal handler after a `dlopen` | The inspection allocated inside `malloc` |

**Fix.** The check and its lock are removed. `dlclose`, which takes the dynamic linker's locks anyway, now inspects the objects.

**What failed.** Excluding `fork` from the whole inspection addressed only the third hang. The wrong guess was that a lock in each call costs only time.

**Cost.** A library that has lost its stubs fails the job in `MPI_Finalize`, and no longer before its call returns.

The constructor's test also showed [an older hang](bug-first-call-waits-for-constructor.md), and the check in `dlclose` had [bugs of its own](bug-dlclose-export.md).

**Tests.** `load_hook::fork_handler_may_wait_for_a_call_of_another_thread`, `constructor_may_wait_for_a_call_of_another_thread` and `calls_of_another_thread_disturb_neither_loads_nor_forks`.
