# The backoff of resends delays a failover

**Found by** an independent, model-run test of commit 666c1b0c, which stopped the resends to a slow receiver.

**Symptom.** A rank is paused three times for 3 s, and a gateway of its site then loses its LAN. One step takes 9.4 s instead of 1 s (4 of 4 runs).

**Cause.** The rank stays reachable through the other relay, so its peer learns of no disruption. The frames in the lost gateway wait for the overload allowance.

**Fix.** A relay that holds payload, and hears neither a rank nor a sibling, reports `WithoutLan` in its heartbeats. A peer that has another live relay at that site counts this as a disruption, so its ranks resend at their early deadlines.
Slow ranks do not silence a sibling, so their lateness causes no resend. A sibling's connection ends after 0.8 s of silence, which is about the margin of a first resend.

| Longest step after the loss | Before | After |
| --- | --- | --- |
| The finder's script, on a busy machine | 9.1 s, one run | 0.84 and 0.87 s |
| Simulated, beyond the floor, 16 runs | 2.7 s in 12, and 1.0 s in 4 | 0.7 to 0.9 s |

**Rejected, by reasoning.**

| Evidence | Why not |
| --- | --- |
| The relay hears no rank (`Isolated`) | Each pause of a small site would cause resends |
| The relay has detached the rank | That waits for an overload allowance too |
| A later frame is acknowledged promptly | The last frames of an exchange have no later one |

**Open.** If a rank loses only its route to one gateway, nothing is reported before the allowance ends (from the code; no fault of the simulator does that).

**Tests.** `earlier_pauses_of_a_rank_do_not_delay_the_resends_after_the_loss_of_a_lan`, and for the remainder `known_issue_unreported_loss_waits_for_the_overload_allowance`.
