# `MPI_Comm_disconnect` hung on a freed site-local request after a verdict

**Found by** an independent, model-run test of the clients.

**Symptom.** A rank had freed a receive from a rank of its site, which omitted the send after a cross-site error. `MPI_Comm_disconnect` never returned (4 of 4 runs, Open MPI 4 and MPICH 5).

**Cause.** The call waits for freed requests before its collective part, and that wait did not check the members for a failure.

**What failed.** The wait returned the failure of any member, and left the requests active. An independent, model-run test of that fix reused the buffer of a freed
send after the failed call, and its receiver got [wrong bytes](bug-failed-disconnect-leaves-requests.md) in 2 of 2 runs. So it was undone.

**Fix.** Once a member has failed, the call cancels each freed receive, and still waits until every operation has ended. A freed send above the budgets waits for its receive, as `MPI_Send` does.

**Test.** `disconnect_fails_although_a_freed_receive_is_pending_after_a_failure`.
