# `MPI_Comm_disconnect` hung on a freed site-local request after a verdict

**Found by** an independent, model-run test of the clients.

**Symptom.** A rank had freed a receive from a rank of its site, which omitted the send after a cross-site error. `MPI_Comm_disconnect` never returned (4 of 4 runs, Open MPI 4 and MPICH 5).

**Cause.** The call waits for freed requests before its collective part, and that wait did not check the members for a failure.

**Fix.** The wait returns the failure of any member. The call would have failed for the same cause afterwards, so no new error is possible. Unfinished requests return to the list of freed ones.
An error of one request used to drop the later ones from that list.

**Cost.** Such a request still uses its buffer after the failed call.

**Test.** `disconnect_does_not_wait_for_a_freed_request_after_a_verdict`, which hung without the fix.
