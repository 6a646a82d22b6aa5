# A failed `MPI_Waitall` leaves stale requests under Open MPI's Fortran bindings (open)

**Found by** an independent, model-run test of the clients.

**Symptom.** After a verdict, `MPI_Waitall` returned `MPI_ERR_IN_STATUS`, with unchanged handles and statuses. The cleanup's first `MPI_Wait` hung (4 of 4 runs under Open MPI 4 and 5, 0 of 2 under MPICH).
Natively, the same cleanup after a truncation crashed (1 of 1).

**Cause.** The binding copies nothing back after an error. By the code, the stale handle then names a pooled generalized request, which stays pending.

**Open.** No fix was tried.

**Test.** `known_issue_failed_waitall_leaves_stale_requests_in_fortran`.
