# A node's stall is reported late while its site makes progress (open)

**Found by** an independent, model-run test of the control window and the stall watchdog.

**Symptom.** One node loses its large packets while it sends to 32 peers, and another rank of its site keeps getting receipts. At `T` = 3 s the errors
came after 17 to 19 s, against a deadline of 16 s. With engines at 10 Mbps the last of 16, 64 and 128 peers failed at 17.5, 37.5 and 65 s.

**Cause.** A pair that waits for its turn takes any receipt of its site as its own progress, which is what keeps a slow link from giving false
verdicts. The stalled rank gets few grants, so most of its pairs have sent nothing, and each timer starts only at the pair's first frame. The real runs
were at 400 Mbps, where the engines alone are in time, so there may be a second cause.

**What failed.** Without that credit every error is in time, but the false verdicts return. `CONCLUSIVE_FAILURE_COUNT = 0` does not help. Withholding the
credit because another pair of the rank has timeouts was rejected: a paused receiver gives the same signs.

**Left to try.** Withhold it only when the rank's bulk stall has been detected at every relay that it uses, after showing that backpressure cannot cause
that. Or split each grant into short frames meanwhile, so that every pair soon has one out.

**Test.** `known_issue_stall_of_a_node_is_reported_late_beside_progress_of_its_site`.
