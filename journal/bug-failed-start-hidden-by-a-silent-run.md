# A job that has died silently hides the next failed start

**Found by** an independent, model-run test of [the fix for a paused run](bug-failed-start-beside-a-paused-run.md), which introduced it.

**Symptom.** The nodes of both sites were cut off, and their processes killed. One site's next submission exited at its start. Until `failure_timeout` after the old job's last
heartbeat, `status` said `STALLED` and `farlink_start_failed` was 0: 2 of 2 real runs. Before that fix, the first sample had `FAILED` and 1.

**Cause**, from reading the code. A silent rank counts as present, so the relay takes the exit for that of a duplicate submission, and withholds it.

**Open.** No fix has been tried. A relay cannot tell this job from one whose pause or cut will end. The earlier fix stays: here `status` exits 1 either way,
while without it a live job is reported as failed, with the advice to submit it again.

**Test.** `known_issue_failed_start_is_hidden_after_a_job_has_died_silently` checks the relays' reports, from which `status` and the gauge follow.

**Later.** The open case is fixed, and its test is a normal one: see [run labels](run-labels.md#status).
