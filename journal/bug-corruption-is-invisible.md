# A gateway that corrupted payload was invisible

**Found by** an independent, model-run test of gateways and operator commands.

**Symptom.** Relays flipped a bit in 40 chunks. The ranks resent them, but no metric, alert, log line or report of `status` showed it.

**Cause.** Only the destination rank verifies a payload, and it kept the count to itself.

**Fix.** The rank tells the relay that delivered the frame. That relay counts and logs it, and its row of the route table has the time, so `status` at any site shows it for a minute.
The fault may be at the sending site's gateway, which the rank cannot know; the message says so.

**Cost.** One short message for each corrupt frame.

**Test.** `corrupt_frame_at_a_rank_reaches_status_metrics_and_the_log`.
