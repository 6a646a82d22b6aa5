# With relay subsets, a drain can cause resends

**Open.** No fix has been tried.

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** With three relays a site and an `attachment` of `"subset"` or `"shared"`, payload was resent around 10 of 54 approved stops, and in none of 18 intervals without a stop. All data arrived.
A rerun had 8 to 15 kB in 3 of 10 stops. The simulator shows it for subsets: 2 of 10 seeds after SIGTERM, and 1 of 10 after a drain without a stop. It had none in 10 seeds each with `"direct"`, or without a fault.

**Cause,** in the simulator. It is the relay's return, not its stop. A rank adds a relay during the drain, and closes those connections 5 s after the return, without telling the relay, which still has frames for it.
Of 30 seeds, none had a resend after a permanent stop. With a return after 4 s, seven had one 5 to 6 s after the return; in the two that were traced, it followed the close within 0.1 s.
An eighth had resends from 2 s after the return, without a close; that was not traced, nor were the real runs.

**Left to try.** The rank tells the relay to withdraw its route, and closes a round trip later.

**Wrong lead.** The first measurement also saw `resent_bytes` fall. It summed every such key of `status --json`, including each relay's own copy, which disappears when that relay stops.
In the rerun, that sum fell four times, and the sites' `totals` never did. The first counts of bytes are too high for the same reason.

**Tests.** `known_issue_drain_causes_resends_with_relay_subsets` and `stop_of_a_drained_relay_resends_nothing_with_relay_subsets`.
