# With relay subsets, a drain can cause resends

**Open.** No fix has been tried.

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** With three relays a site and an `attachment` of `"subset"` or `"shared"`, payload was resent around 10 of 54 approved stops, and in none of 18 intervals without a stop. All data arrived.
A rerun had 8 to 15 kB in 3 of 10 stops. The simulator shows it for subsets: 2 of 10 seeds after SIGTERM, and 1 of 10 after a drain without a stop. It had none in 10 seeds each with `"direct"`, or without a fault.

**Cause.** Not traced. Ranks that change their subset are the suspect.

**Wrong lead.** The first measurement also saw `resent_bytes` fall. It summed every such key of `status --json`, including each relay's own copy, which disappears when that relay stops.
In the rerun, that sum fell four times, and the sites' `totals` never did. The first counts of bytes are too high for the same reason.

**Test.** `known_issue_drain_causes_resends_with_relay_subsets`.
