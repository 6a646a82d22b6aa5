# A failed `MPI_Waitall` left stale requests under Open MPI's Fortran bindings

**Found by** an independent, model-run test of the clients.

**Symptom.** After a verdict, `MPI_Waitall` returned `MPI_ERR_IN_STATUS`, with unchanged handles and statuses. The cleanup's first `MPI_Wait` hung (4 of 4 runs under Open MPI 4 and 5, 0 of 2 under MPICH).
Natively, the same cleanup after a truncation crashed (1 of 1).

**Cause.** The binding copies nothing back after an error. By the code, the stale handle then names a pooled generalized request, which stays pending.

**Fix.** Farlink exports that binding, and serves it while it has any request. It returns the handles and statuses after an error too.

**Still open.** The bindings of the other Wait and Test calls also copy nothing back after an error, as in a native run.

**Tests.** `failed_waitall_returns_its_requests_and_statuses_in_fortran`, and `known_issue_failed_wait_leaves_a_stale_request_in_fortran`.
