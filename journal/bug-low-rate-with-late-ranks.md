# A relay stayed at a low rate when all its ranks answered grants late

**Found by** [the simulation of unequal machines](long-tail.md#what-stands-in-the-way).

**Cause.** A rate rises only while 60% of it is delivered. Grants cover 40 ms of the rate, so ranks that answer after over 70 ms never deliver that. After any queue had lowered the rate, it stayed low.

**Attempt.** While grants are open and the relay has no frame, the target of its grants grows at the pacing rate, up to 160 ms. It never exceeds 40 ms of the relay's share of the highest rate that the site has sustained,
and does not grow while the path has a queue. So a link at its usual rate keeps 40 ms: longer grants there had [raised the control latency](long-tail.md#what-lost).

Time ÷ floor of three exchanges, simulated with one seed. The link has 400 Mbps, every sender answers after 90 ms, and the fault lasts for the first exchange.

| Fault | Before | After |
| --- | --- | --- |
| None | 2.40, 2.39, 2.35 | 2.35, 2.34, 2.34 |
| The link slows to 60 Mbps | 13.7, 14.2, 14.2 | 7.8, 2.8, 2.0 |
| The link slows to 80 Mbps | 7.3, 5.3, 3.5 | 6.5, 2.7, 1.7 |
| One of two gateways slows to 40 Mbps | 2.9, 2.7, 2.1 | 3.0, 2.1, 1.7 |

**What hid it.** A slowdown by a factor of 20 recovered without the fix, probably because a quick frame restarts the startup. And the sibling of a slow gateway takes over its share.

**Cost.** Two seeds of each kind, simulated before and after this change and [the limit of the inline budget](bug-inline-stream-on-a-slowed-link.md). Other changes lay between the builds too.

| Kind | Second exchange ÷ floor | Control p99 in ms |
| --- | --- | --- |
| 1.5 GB each way at 10 Gbps | 1.006–1.008, then 1.008–1.010 | 28–29, then 28–29 |
| Small fields | 1.012–1.018, then 1.014–1.019 | 31–37, then 32–44 |
| 0.1% loss at 1 Gbps | 1.033–1.037, then 1.039 | 28, then 29–30 |
| 3 GB at 100 Gbps, with 6 + 6 relays | 1.04–1.12, then 1.17–1.42 | 43, then 44–48 |

The exchanges of the last row take 0.26 s, and its first ones went from 1.67 to 1.54–1.81. The later build without this fix took 1.33–1.36, so the fix is not the cause.
Two seeds do not show whether noise or another change is.

**Undone twice.** The first time, two tests of the simulator failed because of a change of the [forwarder](bug-black-hole-before-a-cut.md) alone.
The second time, this change made seed 9 of `stalls_do_not_add_up_for_a_rank_that_is_cut_off_during_their_gap` end with an early error. Of 600 seeds of that scenario, 2 fail with it and 1 without (seed 544).
So it probably only selects another trace of a rare, older fault, whose cause is not traced. `known_issue_stalls_rarely_add_up_for_a_rank_that_is_cut_off_during_their_gap` has seed 544.
The history has the code in the commit "Regain the rate beside late ranks, and limit inline payloads on a slowed link".

With six seeds, the second exchange at 100 Gbps took 1.08 to 1.30 times the floor, against 1.04 to 1.26 in an earlier build.

**Test.** `known_issue_rate_stays_low_after_a_slow_period_if_all_ranks_answer_grants_late`.
