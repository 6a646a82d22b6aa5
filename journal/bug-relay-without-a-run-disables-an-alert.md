# A relay that knows no run disables `FarlinkRanksSilent` (open)

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** One relay had an older release, another secret, or only its management network. With ranks paused for 75 s, a real Prometheus never fired the alert (6 of 6 runs).

**Cause.** The rule takes the minimum of `farlink_silent_ranks`, and a relay without a run exports 0.

**Open.** No fix was tried.

**Test.** `known_issue_relay_without_a_run_disables_the_alert_on_silent_ranks`.
