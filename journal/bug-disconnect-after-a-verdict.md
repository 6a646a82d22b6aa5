# `MPI_Comm_disconnect` hung on a freed site-local request after a verdict

**Found by** an independent, model-run test of the clients.

**Symptom.** A rank had freed a receive from a rank of its site, which omitted the send after a cross-site error. `MPI_Comm_disconnect` never returned (4 of 4 runs, Open MPI 4 and MPICH 5).

**Cause.** The call waits for freed requests before its collective part, and that wait did not check the members for a failure.

**What failed.** The wait returned the failure of any member, and left the requests active. An independent, model-run test of that fix reused the buffer of a freed
send after the failed call, and its receiver got [wrong bytes](bug-failed-disconnect-leaves-requests.md) in 2 of 2 runs. So it was undone.

A second fix cancelled each freed receive once a member had failed. Another independent, model-run test made the site-local sender 2 s late: its send returned success, and the buffer was never written.
A lost message is worse than a hang that `checkpoint_timeout` ends, so that was undone too. The call cannot tell a late send from an omitted one.

**Tests.** `known_issue_disconnect_waits_for_a_freed_request_after_a_failure`, and `disconnect_completes_a_freed_receive_from_a_late_sender_after_a_failure`.
