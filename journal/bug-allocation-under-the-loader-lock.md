# Allocations under the lock of `dl_iterate_phdr` deadlocked with heap profilers

**Found by** an independent, model-run test of the fixes for [lost stubs](bug-stubs-without-init-function.md) and [two builds of a library](bug-operation-rejected-at-one-site.md).

**Symptom.** Under heaptrack or gperftools, `MPI_Init` of a single-threaded program hung in 2 of 10 runs. With MPI loaded by `dlopen`, a function's first call hung in 14 of 18.

**Cause.** Farlink's callbacks grew a vector. The profiler's `malloc` waited for libunwind's cache lock, whose holder waited in `dl_iterate_phdr`.

**Fix.** The list of objects reserves its memory first. The build's checksum and a first call's search allocate nothing.

**Tests.** Those in `heap_profilers`, which count the allocations instead of waiting for the race.

**Still open.** If MPI is loaded by `dlopen`, the inspection for lost stubs still allocates under the lock. It also runs inside a preloaded tool's `dlclose`, so a tool that
takes one mutex there and in `dl_iterate_phdr` always hangs. That is a regression of the redirection of the C library's `dlclose`. It stays, because the bug that it fixes is a wrong answer.
No fix was tried for either.
