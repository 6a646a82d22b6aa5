# The backoff of resends delays a failover

**Found by** an independent, model-run test of commit 666c1b0c, which stopped the resends to a slow receiver.

**Symptom.** A rank is paused three times for 3 s, and a gateway of its site then loses its LAN. One step takes 9.4 s instead of 1 s (4 of 4 runs).

**Cause.** The rank stays reachable through the other relay, so its peer learns of no disruption. The frames in the lost gateway wait for the overload allowance.

**Attempt,** in commit 67e2731e, "Resend early when a gateway of the receivers has lost its LAN". A relay that holds payload, and hears neither a rank nor a sibling, reports `WithoutLan` in its heartbeats. A peer that has another live relay at that site counts this as a disruption, so its ranks resend at their early deadlines.
A sibling's connection ends after 0.8 s of silence, which is about the margin of a first resend.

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

**Undone.** The wrong guess was that late ranks cannot cause that report, because they do not silence a sibling. Another independent, model-run test paused the receiving ranks repeatedly for 0.7 s, with two relays at each site:

| Megabytes of payload and of resends in 12 s | Without the change | With it |
| --- | --- | --- |
| One receiving gateway has lost its LAN | 71, 2.0 | 43, 27.6 |
| The same, with 0.05 s between the pauses instead of 0.2 s | 63, 3.5 | 41, 29.4 |
| The two gateways cannot reach each other | 68, 0.1 | 37, 26.3 |
| No fault of a gateway | 70, 0 | 69, 0 |

The payload was lower in 8 of 8 pairs of runs. With three relays, where the healthy ones keep a sibling, the change gave 68 and 2.2 MB.
From the code: the healthy relay has lost its only sibling too, and the peer accepts the one without a LAN as an alternative. So each 150 ms of silence of the ranks counts as a new disruption for the whole sending site.
That load lasts as long as the fault, whereas the old bug is one stall, and there was no time to test a correction independently.

**Open.** Commit 666c1b0c stays, because resends had doubled or tripled the load of a slow host. Untested suggestions: require that the alternative has routes and is not isolated itself, and that the reporting relay lost its ranks and its siblings at about the same time.
A new attempt needs a test that late ranks cause no resend at a relay that has lost its siblings. The attempt also did not cover a rank that loses only its route to one gateway (from the code; no fault of the simulator does that).

**Tests.** `known_issue_earlier_pauses_of_a_rank_delay_the_resends_after_the_loss_of_a_lan` and `known_issue_unreported_loss_waits_for_the_overload_allowance`.
