# The export of `dlclose` could crash or hang ordinary programs

[Hidden exports](hidden-exports.md) have since replaced this mechanism, and closed its open cases.

**Found by** a model's reading of the [check for lost stubs](bug-stubs-without-init-function.md), and then by comparing real processes with and without the preloaded library. No release had that export.

| Program | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| Has a preloaded wrapper of `dlsym` | A segmentation fault in the first `dlclose` | `RTLD_NEXT` referred to the wrapper, so the export called itself | It finds the next function in the symbol tables |
| Has private stubs, and threads whose `dlopen` keeps failing | `dlclose` did not return in 20 s | The inspection restarted whenever the count of loads changed | It runs once. After a concurrent load it covers only the closed object and its dependencies, whose load is complete |
| Forks while a thread opens and closes `libm` | 25 of 300 children hung in `dl_iterate_phdr`, and none natively | The inspection takes that function's lock, which `fork` does not reset. glibc's `dlclose` takes it only to unload | No inspection for an object of the process's start, which cannot be unloaded: 0 of 300 |
| Closes a second handle in a child that has inherited that lock | A hang | The same | The same |

**Wrong guesses.** There was no difference from a native run in `errno`, in `dlerror`, for a `dlclose` in a callback of `dl_iterate_phdr`, under AddressSanitizer, ThreadSanitizer
or Valgrind, or with a wrapper of `dlclose` or the C library before or after Farlink in `LD_PRELOAD`.

**Still open.** The two hangs after `fork` remain for a second handle of a library from `dlopen`, unless MPI is in the global scope. glibc does not tell whether a `dlclose` will unload,
nor the count of loads without that lock. Two ways were rejected without a trial. A fork handler [has deadlocked before](bug-hangs-in-check-of-each-call.md). Skipping
objects that have `DT_INIT` would miss one that is linked with `-init`, which would be a wrong result without an error.

**Tests.** `load_hook::dlclose_returns_under_a_wrapper_of_dlsym`, `dlclose_returns_while_loads_keep_failing`,
`forked_child_may_close_a_linked_library_and_exit_with_the_lock_of_the_object_list` and `known_issue_dlclose_in_a_forked_child_waits_for_the_lock_of_the_object_list`.
