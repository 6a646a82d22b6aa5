# A plain send still waits after a verdict (open)

**Found by** an independent, model-run test of the fix for [exchanges](bug-exchange-waits-after-verdict.md). The finder showed the staged send (2 of 2 runs), and read the plain one from the code.

**Symptom.** After a verdict, a rank's `MPI_Sendrecv` fails in its send to the other site. A neighbor that sends it a message above the budgets never returns, so the site writes no checkpoint.
The neighbor uses `MPI_Send`, or `MPI_Sendrecv` with a staged buffer, such as GPU memory.

**Cause.** The failed exchange cancels its site-local receive. Only an exchange continues its send from a copy, and `StagedTransfer` did not forward `continue_from_copy`.

**Fix of the staged send.** It forwards that call.

**Open.** A plain send cannot tell a cancelled receive from a late one, so every site-local send after a verdict would need a copy without a budget.

**Tests.** `known_issue_send_waits_for_a_receive_that_a_failed_exchange_has_cancelled` and `exchange_does_not_wait_for_a_staged_send_after_a_failure`. No GPU was available, so the second uses a buffer that a
`SIGSEGV` handler makes readable. It runs under Open MPI, because MPICH's UCX transport aborts on such a buffer.
