# A crash behind a script that goes on is reported late

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** Under `sh -c './model; sleep 30'`, the other site learns of the crash of a site's ranks only after `failure_timeout`.

**Cause.** `exec` watches only its child.

**Fix.** `exec` polls the lock file and the [record](launch-outcome.md#what-exec-knows) of each rank twice a second. A run is abandoned if the record
says *joined* while the lock has no holder and the last holder is gone, or if the script's next program has recorded an earlier failure. `exec` reports that at the second poll in a row, so a script that ends at once still supplies its status.

- The report names the run, or it could hit the script's next program. That is a new request, in protocol version 8.
- The rank does not count as ended for the site's waiting supervisors. Their exit would let the launcher kill the script while it copies files.

**Rejected, by reading.** Waiting for the lock, or holding it during the report: the script's next program would find it taken, and regard itself as a child of the rank.

**What failed.** The polling first ended once the lock's holder was the child of `exec`. That hid the crash behind `bash -c 'model || model'`, because Bash executes its last command in its own process.
The record does not say which process wrote it, so the polling now lasts as long as the child.

**Limit.** If a cleaner has removed the lock file, the exit is still only a silence.

**Tests.** `exit_of_a_rank_whose_script_keeps_running_fails_the_run`, `exit_of_a_rank_whose_script_starts_it_again_fails_only_the_first_run` and `exit_of_a_rank_whose_script_executes_it_again_fails_only_the_first_run`.
