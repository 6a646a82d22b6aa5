# `exec` ended a checkpoint after `failure_timeout`

**Found by** a review of the cost of [a failed launch's status](launch-outcome.md).

**Symptom.** After a declared failure, a site's ranks finalized, and one exited with 0 while another wrote its checkpoint. Open MPI's launcher killed that rank `failure_timeout` + 3 s later, although the manual gives it `checkpoint_timeout`.

**Cause.** `exec` waited only as long as a site lives that has lost a rank. A site does not lose one that has finalized.

**Fix.** If `MPI_Finalize` has returned a failure to its rank, `exec` waits for up to `checkpoint_timeout`, while a relay answers. A rank that exits without finalize still ends its site after `failure_timeout`,
because the others may wait for it in the native library.

**What failed.** The first version did so after any failed call. A site whose lost rank has no exit report would then have been held for an hour. A return from the native finalize shows that no rank was lost before it.

**Cost.** A rank that hangs after its finalize holds the site for an hour instead of ten minutes.

**Still open.** Without any relay, `exec` cannot learn that the others have ended, and waits for `failure_timeout` + 3 s. The supervisors of different hosts have no other connection, and an earlier exit would kill the checkpoints.

**Tests.** `checkpoint_outlasts_the_failure_timeout_after_another_rank_has_finalized_and_exited`, `wait_for_the_other_ranks_ends_after_the_checkpoint_timeout`,
`exit_without_finalize_after_an_error_waits_only_for_the_failure_timeout`, and
`known_issue_failed_launch_without_relays_outlasts_its_ranks`.
