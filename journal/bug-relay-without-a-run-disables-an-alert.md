# A relay that knows no run disables `FarlinkRanksSilent` (open)

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** One relay had an older release, another secret, or only its management network. With ranks paused for 75 s, a real Prometheus never fired the alert (6 of 6 runs).

**Cause.** The rule takes the minimum of `farlink_silent_ranks`, and a relay without a run exports 0.

**What failed.** Such a relay exported no sample. An independent, model-run test then got a false critical alert after a successful run: one relay had missed its
end, and the others had restarted (2 of 2 runs). So that fix was undone.

**Test.** `known_issue_relay_without_a_run_disables_the_alert_on_silent_ranks`.
