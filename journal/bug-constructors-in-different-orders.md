# Constructors in different orders deadlock under Open MPI (open)

**Found by** the second campaign of the [differential tester](differential-testing.md), with seed 7649 under Open MPI 5 on one core.

**Symptom.** Two threads of each rank call `MPI_Comm_idup`, one on the world and one on its duplicate. Before that, each thread of rank 3 splits a communicator
of that rank alone. The program hung once. It later passed 100 runs on one core, both natively and across sites.

**Cause.** Open MPI lets a process agree on a context id only while no agreement with a lower parent id is in progress (`ompi_comm_cid_lowest_id` in `comm_cid.c`).
If rank 3's second thread is ahead, its duplication blocks the first thread's split. That duplication needs rank 2, where it is blocked by the duplication of
the world, which rank 3 starts only after the split.

**Evidence.** With the first thread of rank 3 delayed by 0.5 s, the seed hangs without Farlink in 3 of 3 runs, under both 4.1.4 and 5.0.11. Across sites, ranks
2 and 3 then wait in the same calls as natively.

**Why it is open.** The cycle consists of the program's own calls, within one site, which Farlink forwards in their order. It could only be broken by delaying
the native `MPI_Comm_idup` until every member of the site has called it. But that call must copy the attributes at once, and Open MPI's Fortran bindings
convert its handle when it returns. That change was not built.

**Test.** `known_issue_constructors_in_different_orders_deadlock` forces the order without threads. Its program passes under MPICH.
