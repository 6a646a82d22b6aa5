# `status` showed a success after launches that had stopped with status 6

**Found by** an independent, model-run test of campaigns.

**Cause.** Such a launch starts no rank, and the relays do not interpret its notices.

**Fix.** It reports a failed start, as a refused launch does.

**What stays open.** `status` and `check --wait-for` do not see a launch that only waits.

**Tests.** `stop_before_an_attempt_replaces_the_previous_success`, and `known_issue_check_does_not_count_a_waiting_launch`.
