# A relay that knows no run disables `FarlinkRanksSilent`

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** One relay had an older release, another secret, or only its management network. With ranks paused for 75 s, a real Prometheus never fired the alert (6 of 6 runs).

**Cause.** The rule takes the minimum of `farlink_silent_ranks`, and a relay without a run exports 0.

**Fix.** Such a relay exports no sample. A relay of an older release still exports 0.

**Rejected.** A rule that ignores relays which reach no rank: after a job's end, one relay that had missed it would fire the alert.

**Test.** `alert_on_silent_ranks_fires_beside_a_relay_without_a_run`.
