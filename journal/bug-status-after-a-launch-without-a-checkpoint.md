# `status` showed a success after launches that had stopped with status 6

**Found by** an independent, model-run test of campaigns.

**Cause.** Such a launch starts no rank, and the relays do not interpret its notices.

**Fix.** It reports a failed start, as a refused launch does.

A launch that only waits is [another bug](bug-waiting-launch-is-invisible.md).

**Test.** `stop_before_an_attempt_replaces_the_previous_success`.
