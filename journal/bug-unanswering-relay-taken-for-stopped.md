# `status` takes a relay that does not answer for a stopped one

**Open.** No fix has been tried. It is a regression of [the fix for a stopped relay](bug-stopped-relay-counts-as-a-lan-route.md), which stays: that bug hid a stall that ended the job.

**Found by** an independent, model-run test of that fix, on real processes.

**Symptom.** One gateway dropped new LAN connections but kept those of the ranks, and the LAN lost large packets to the other. The job continued, and `status --site` said `STALLED`
(6 of 6 samples in 2 runs). It said `DEGRADED` if the first relay answered (3 of 3), and before that fix (6 of 6).

**Cause.** `survey_health` counts only a relay that answers as a route. A refusal shows that a relay has stopped, but a timeout does not. To count a relay as a route after a timeout
would hide the stall again if its gateway is down.

**Test.** `known_issue_status_takes_a_relay_without_an_answer_for_a_stopped_one`. Its faults apply only to the machine that runs `status`.
