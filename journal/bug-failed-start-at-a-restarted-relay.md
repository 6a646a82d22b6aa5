# `status` says `FAILED` for a paused job after a relay's restart

**Found by** an independent, model-run test of [the fix for a paused run](bug-failed-start-beside-a-paused-run.md).

**Symptom.** All ranks were paused, one relay restarted, and a duplicate submission failed at its start. `status` said `FAILED` at both sites until the ranks resumed, and the job
then succeeded: 4 of 4 real runs, and 2 of 2 before that fix. With one relay a site, a cut of the link had that effect at the duplicate's site: 2 of 2.
After the restart of a site's only relay, and before the duplicate, `status --site` said `HEALTHY: idle`: 2 of 2.

**Cause**, from reading the code. Each relay withholds only the exits that were reported to it. The restarted relay does not know the paused run, and the others accept its report.
During the cut, no other relay reports members of the run, so `present_time` expires.

**Open.** No fix has been tried.

**Test.** `known_issue_failed_start_is_reported_beside_a_paused_job_after_a_relay_restart_or_a_cut` checks the relays' reports of the exit. `HEALTHY: idle` has no test.

**Later.** The open case is fixed, and its test is a normal one: see [run labels](run-labels.md#status).
