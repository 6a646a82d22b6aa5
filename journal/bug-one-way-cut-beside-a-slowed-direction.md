# A one-way cut beside a slowed direction gives a late error (open)

**Found by** the simulator's generated seeds 0..12000, of which three had a late error at 7fc6cecd.

| Seed | Faults | Late by | Shrunk scenario, of 40 seeds, at 0e6598eb and 0d69c095 |
| --- | --- | --- | --- |
| 4572 | A gap of 86 ms between a cut and a one-way cut: [a flapping link](bug-queue-evidence-lost-or-false.md) | 0.3 s | 0 and 3 |
| 5268 | One direction slows to 1 Mbps, and the other is cut 8 ms later | 5 ms | 0 and 8 |
| 6312 | Outages of both sites' gateway LANs overlap, which is a known issue | 0.6 s | 21 and 21 |

**Symptom.** Without the other fault of seed 5268, and with a `failure_timeout` of 10 s, the error comes at 29.4 s instead of by 13.4 s. That happens in 51 of 60 seeds just after the join, and in 1 of 60 six seconds later.
With a timeout of 30 s, 50 of 60 seeds are late, and none at be13269d. It is simulated only.

**Cause.** Not traced. The time is the same at 400 kbps, so no queue explains it. The likely cause is [the queue monitor](bug-long-queue-taken-for-a-cut.md), which takes a late retransmission for a delivery from a queue.

**No fix was tried.** The monitor prevents the end of healthy jobs, which is worse than a late error.

**Test.** `known_issue_one_way_cut_beside_a_slowed_direction_gives_a_late_error`.
