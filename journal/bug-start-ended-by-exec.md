# A start that `exec` itself ended showed `HEALTHY`

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After a misspelled program, one without execute permission, or a full `TMPDIR`, `status` showed the previous run as `HEALTHY: finished`,
and `farlink_start_failed` stayed 0.

**Cause.** `exec` reported only the exits of its children. Its own failures returned before that.

**Fix.** From the moment that `exec` knows its ranks until all of them run, every return reports an exit before the join.

**Not fixed.** A wrong rank count is not reported: `exec` then has no valid rank, and the command may be a stray one beside a submission that waits.
A relay's restart still clears `FarlinkStartFailed`, because only the site's relays hold the report, and the rule takes the minimum over all relays.

**Cost.** Such a failure waits up to 2 s for a relay that does not answer.

**Test.** `status_reports_a_start_that_exec_ends` in `tests/relay/operator.rs`.
