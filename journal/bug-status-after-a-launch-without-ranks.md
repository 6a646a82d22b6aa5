# `status` showed a success after launches that had failed without ranks

**Found by** an independent, model-run test of the operator's commands.

**Symptom.** After a finished launch, the next one exited with 3 or 4, because `mpiexec` rejected an option or the other site never came. `status` said `HEALTHY: finished`.

**Cause.** [The earlier fix](bug-status-after-a-launch-without-a-checkpoint.md) covered only status 6 before the first attempt.

**Fix.** A launch reports a failed start after any failure, unless a relay has shown a rank or an `exec` of its last attempt. Those report a more exact cause themselves.

**What stays open.** A cancellation and a request for a successor are no failures, and report nothing. Neither does a command that fails after its ranks have finalized, since that run has finished.

**Tests.** `failure_before_the_ranks_start_replaces_the_previous_success`, `known_issue_status_says_finished_after_a_command_that_fails_after_finalize`.
