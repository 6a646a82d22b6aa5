# Mismatched site-local collectives hid a deadlock

**Found by** an independent, model-run test of campaigns and the operator's reports.

**Symptom.** The ranks of a site waited in `MPI_Barrier` and `MPI_Allreduce`, or in barriers on two duplicates. `status` said `HEALTHY` after 60 s, with a `deadlock_timeout` of 10 s, in 7 of 7 runs.

**Cause.** A report named only the members of a native collective, and a group counts as working while all its members are in one.

**Fix.** A report also has the number of the collective in its group, and a hash of the function and the communicator. Two calls with one number and different hashes do not work. A communicator's id is a hash of its parent's
id and of the number of constructors on that parent, so it needs no message. The results of `MPI_Comm_idup`, `MPI_Comm_create_group` and `MPI_Intercomm_create` have the id 0, and different roots are not compared.

**Still open.** An independent, model-run test showed that calls with different numbers are not compared either, as after an `MPI_Bcast` that only its root has called. That would need each rank's earlier calls in the report.

**Rejected, without a trial.** Requiring all members to be in the same call. One that has left a long `MPI_Win_fence` for the next barrier would then make the others look blocked.

**Cost.** About 5 bytes in such a report, and a table entry for each communicator. In five alternating runs on a busy machine, with other changes included, the median of a native
barrier of one rank went from 59 to 86 ns; the earlier runs ranged from 39 to 112 ns.

**Tests.** `mismatched_site_local_collectives_are_a_deadlock`, and `long_native_barrier_on_a_duplicate_is_no_deadlock`; `known_issue_deadlock_after_an_extra_collective_is_not_reported` and
`known_issue_deadlock_on_two_non_blocking_duplicates_is_not_reported`.
