# Finalize failed at one site and succeeded at the others

**Found by** an independent, model-run test of the earlier fixes to finalize.

**Symptom.** A lasting cut between two hosts began a second before finalize. Their site's ranks got `Unreachable`, and the other site's got `Ok`.
Under MPI, the same followed a pause of a rank in `MPI_Finalize`.

**Cause.** The two paths finalized side by side. A rank settled in the wide area at once, so the other site had its outcome long before the
local path's timeout.

**Fix.** The paths now finalize in sequence. A rank enters the ledger's `settled` only when its local path has succeeded, or when it knows a verdict.
A rank whose local path has failed publishes a verdict itself if none arrives within 1.5 s; the delay lets `farlink exec` report an exit status first.
That replaces the special verdict on discarded messages. A ledger never shows a set without the verdicts that preceded it, so a rank that
sees all ranks settled and no verdict knows that every site's local path has succeeded. In Rust that success is permanent.

An MPI site needs its network again for the native finalize, and may have waited for the other sites for hours. So its local path settles
only after every rank of the job is closed.

**What remains, and why.** A fault can still split the outcome if it begins after the last rank of the job has called finalize.

- A rank succeeds when it learns that all are settled. If a cut longer than `failure_timeout` keeps that last message from another rank, that one
  fails. A further round only moves the problem. Take the shortest run in which all succeed, and lose its last message: the sender sees no
  difference, and succeeds. The receiver must decide without the message, since it may not hang. If it succeeds, the message was needless, and
  the run was not the shortest. So it fails.
- An MPI site that loses a rank or its network during the native finalize ends with an error, while the others have succeeded. `MPI_Finalize` must call
  the error handler before the native library shuts down, so the outcome precedes that step. Every message has arrived by then.

**Cost.** Finalize takes the local path's exchange and the wide area's in sequence, and under MPI one more crossing of the link. Not timed.

**Tests.** `cut_between_two_hosts_shortly_before_finalize_fails_it_at_every_site` and
`loss_of_a_rank_while_a_staged_finalize_waits_for_another_site_fails_that_site_too` in `crates/farlink-runtime/tests`.
`known_issue_death_in_the_native_finalize_fails_only_its_site` shows what remains. An exchange after the native finalize would have a last message too.
