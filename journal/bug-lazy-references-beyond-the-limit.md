# Lazy references beyond the limit reached the real MPI without an error

[Hidden exports](hidden-exports.md) have since replaced this mechanism, and closed its open cases.

**Found by** a model-run reading of [the trampolines](bug-lazy-call-bound-to-stub.md), and then reproduced.

**Symptom.** 64 libraries with 16 `RTLD_LAZY` references each were loaded before a solver. The solver's `MPI_Comm_size` gave the job's size instead of its stub's 1, and both sites exited with 0.

**Cause.** There are 1,024 trampolines. A further slot stayed unbound, so the dynamic linker chose Farlink's export.

**Fix.** The first such slot records a refusal, which the [checks for lost stubs](bug-stubs-without-init-function.md) report in `MPI_Init`, in `MPI_Finalize` or at exit.
The limit itself remains. With `LD_BIND_NOW=1`, the same program gets its stubs.

**Cost.** The job also fails if it never calls such a slot. An unloaded library's trampolines count until another slot has the same address.

**Limits.** A library that loads after `MPI_Init` can use wrong results until `MPI_Finalize`. If it loads after that, only `exit` reports it, as for a library without `_init`.

**Not done.** The `RTLD_DEEPBIND` case on processors other than x86-64 gets no refusal. The hook is not told of that flag, so it would also refuse every lazy call that rightly reaches a global MPI library.

**Test.** `load_hook::lazy_references_beyond_the_limit_are_refused`, which failed without the fix. It also checks that exactly 1,024 references are accepted.
