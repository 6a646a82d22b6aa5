# Allocations under the lock of `dl_iterate_phdr` deadlocked with heap profilers

[Hidden exports](hidden-exports.md) have since replaced this mechanism, and closed its open cases.

**Found by** an independent, model-run test of the fixes for [lost stubs](bug-stubs-without-init-function.md) and [two builds of a library](bug-operation-rejected-at-one-site.md).

**Symptom.** Under heaptrack or gperftools, `MPI_Init` of a single-threaded program hung in 2 of 10 runs. With MPI loaded by `dlopen`, a function's first call hung in 14 of 18.

**Cause.** Farlink's callbacks grew a vector. The profiler's `malloc` waited for libunwind's cache lock, whose holder waited in `dl_iterate_phdr`.

**Fix.** The list of objects reserves its memory first. The build's checksum and a first call's search allocate nothing.

**Tests.** Those in `heap_profilers`, which count the allocations instead of waiting for the race.

**Still open.** These callbacks allocate while a second thread exists. The counts are those of one run under MPICH 4.0 and one under Open MPI 4. No fix was tried.
For the first row, an independent, model-run test of the fix showed the deadlock under gperftools: in 5 of 6 runs in C, and in 4 of 6 in Fortran, where Farlink calls `pmpi_initialized` for `MPI_LOGICAL`. It was not reproduced for the others.

| Trigger | Call | Callback | Allocations |
| --- | --- | --- | --- |
| The native `MPI_Init` has loaded objects | The next `MPI_Initialized` | `weak_references::scan_object` | 43 under MPICH |
| A thread exists before `MPI_Init`, with linked or loaded MPI | `MPI_Init` | `weak_references::scan_object` | 15 or 16 |
| The same, with MPI loaded by `dlopen` | `MPI_Init` | `loader::list_paths` | 19 more |
| A library without `_init` has loaded since `MPI_Init`, and the inspection for lost stubs finds an object with MPI references | `MPI_Finalize` | `list_missed_references` | About 150 under Open MPI 4 |

Without these triggers, `MPI_Init`, the first calls of four collectives, `dlopen` and `dlclose` allocated nothing there, with linked or loaded MPI. Nor did `MPI_Finalize` of a linked program.
By reading, `dlclose` runs the same inspection if MPI is private, and the Fortran bindings call `list_paths`.
`known_issue_query_of_the_initialization_allocates_under_the_lock`, `known_issue_model_that_loads_beside_a_thread_allocates_under_the_lock` and `known_issue_inspection_of_a_library_without_an_init_function_allocates_under_the_lock` show the allocations.
A [tool with one mutex](bug-dlclose-reenters-a-tool.md) has another cause.
