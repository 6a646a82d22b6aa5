# `MPI_Sendrecv` waited for its send after a verdict

**Found by** an independent, model-run test of the clients.

**Symptom.** After a cut, a ring of `MPI_Sendrecv` calls under `MPI_ERRORS_RETURN` hung both sites, so they wrote no checkpoint: 5 of 5 runs, with messages above
`receive_buffer`. `MPI_Irecv`, `MPI_Isend` and `MPI_Waitall` returned.

**Cause.** A rank whose send to the other site failed cancelled its receive from its neighbor. The neighbor's receive had failed too, but its call still waited for
its send, which nothing would match.

**Fix.** After a verdict, an exchange whose receive has ended copies its pending send and returns. The standard lets any standard send be buffered.

**What failed.** The first fix required a failed receive. An independent, model-run test showed that this covers only sites of two ranks: with three, the interior
rank's receive succeeds, and it hung in 6 of 6 runs.

**Cost.** No budget limits that copy. A program that goes on after a verdict gets one copy for each call whose send is still pending.
A limit would bring the hang back: the message is pending because it exceeds the budgets. With budgets of 4 MiB, 16 calls of 8 MiB added 128 MiB to the sender,
as `known_issue_exchanges_after_a_verdict_are_copied_beyond_the_budgets` shows.

**Rejected, without a trial.** Keeping the neighbor's receive: that rank would then wait for a sender that had left its loop one call earlier.
A receive that discards the message could take a later one with the same tag.

**Test.** `failures::exchange_does_not_wait_for_its_send_after_a_verdict`.

**Still open.** [A plain send](bug-sends-wait-after-verdict.md) keeps waiting, and [a send that the verdict fails can succeed](bug-exchange-succeeds-at-a-verdict.md).
The copy also [removes the flow control of healthy pairs](bug-exchange-loses-flow-control.md).
