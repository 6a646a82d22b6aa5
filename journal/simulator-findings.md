# What the simulator found

The engines had never run when the simulator first did. 30 of the first 5,000 generated seeds violated a promise. None
of them, and no later seed, lost, duplicated, reordered or changed a message: every finding was a spurious verdict, a
late error or a hang. Every figure here is simulated.

A seed number belongs to the generator and the engines of its time; it reproduces at the parent of the commit that cites
it. Rates such as "36/200" are failures of the shrunk scenario under other seeds, before and after the fix. The fixes for
seeds 1632, 2164 and 21194 were measured together, each on its own scenario.

## Protocol bugs

| Seeds | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 555, 704, 942, 4261 | Hang behind a relay that corrupts every frame | Corrupt headers made routes flap, and each restored route restarted the unreachability timer | Only a receipt resets it |
| 3110 | A finalize reported its error a whole timeout late | It lingered for a settled rank that had died | Lingering ends when the remaining ranks have been silent for a verdict's length |
| 1772 | "Ended without finalizing" for a rank that had finalized | The rank exited before any relay had its confirmation (inferred from the code, not traced) | It waits up to 200 ms for the echo |
| 690, 1910 | Link verdict after a firewall forgot the connections | One side kept 16 half-open streams, and probes found one every 250 ms | Close streams that the peer no longer lists: 6/200 and 36/200 to 0 |
| 7505 | The same, when both sides kept the streams | | Replace all streams of a peer when none makes progress: 1/150 to 0 |
| 1453 | A peer was unreachable on a healthy link, after a relay pause | Each buffered heartbeat counted as a round-trip sample; the resend timeout grew past the verdict's slack | A burst counts once, and a failing control lane retries each second |
| 6418, 7330 | Verdict with one corrupting and one healthy relay | Resends and receipts kept taking the corrupting one | Avoid it for 2 s after a corrupt frame: 13/150 to 0 and 54/150 to 25/150. A relay that serves alone sends copies to two peers: 25/150 to 0 |
| 1632, 5956, 6943, 8200, 23815 | Verdict when one of two gateways drops large packets | Heartbeats passed, so the gateway stayed preferred, and its grants won every resend | Avoid a peer until a probe reaches it, and change relay after two timeouts: 101/500 to 5/500 |
| 2164, 16208 | Verdict just after a short cut | A timeout long before, whose content the other lane had delivered, dated the outage | An idle lane forgets its timeouts |
| 21194, 10047 | Link verdict after an outage just under the timeout, at 100 ms round trip | Dialing the streams again takes several round trips more than reports about ranks do | 0.4 s more of the slack for link evidence: 34/100 to 0 |
| 26426 | Verdict after a node pause just under the timeout | The relay's TCP had backed off, and stall detection took 2.5 s | 0.3 s instead of 1.5 s just after a pause: 13/100 to 5/100 |
| 84684 | The same, made by the resumed rank itself | Its control connection waited out the backoff for the whole recovery period | Replace it after 0.9 s just after a pause: 33/100 to 0 |
| 64177 | A rank that was never paused lost its peer | Another rank's long pause and the peer's short one added up, and the verdict covered the whole site | A resumed rank's verdict covers only itself: 27/100 to 0 |
| 39631, 52716, 8200 | Verdict while several relays corrupt frames | The quarantine expired between sparse resends, and a large control frame took one path | Repeated corruption extends it, and failing control frames are copied: 15/300 to 2/300 |
| 81100 | Verdict with a corrupting relay while all relays drain | Both had the same rating | A draining relay rates higher: 10/100 to 0 |
| 19754 | Verdict 4 s after an outage had ended | The pair was silent meanwhile; probably a resend timeout that a stale delay estimate had inflated | Cap it from the first timeout on: 1/100 to 0 |
| 563, 826, 1577, 580 and others | Verdicts on links of 2 to 10 Mbps | Congestion collapse; see below | |

## Slow links

Bulk streams kept a short queue full, the queue dropped the heartbeats that would have reported it, and the relays
disconnected and started again at the same rate. Ten shrunk scenarios, 100 seeds each, with the changes applied in order:

| Change | Failures of 1,000 |
| --- | --- |
| None | 175 |
| Keep a silent control connection 1 s longer while bulk bytes arrive | 121 |
| One probe for each site instead of each pair of relays (295 kbps each) | 90 |
| Cap the congestion threshold at 10 ms; at 10 Mbps it had been 100 ms, above the whole queue | 74 |
| Resend small payloads on the paced lane | 59 |
| A least window of 32 KiB instead of 128 KiB; absent again in the last row | 54 |
| Halve the rate in each round in which bulk bytes pass and heartbeats do not | 7 |
| The same, but only after a whole round, so that the end of a cut does not trigger it | 17 |

After the rate controller was reworked, 4,000 generated seeds with a slowdown were the measure:

| Change | Failures of 4,000 |
| --- | --- |
| None | 18 |
| Replace the busy streams during a lasting overflow | 16 |
| Two control frames in flight while receipts are late (seed 580: 17/100 to 0) | 13 |
| Divide the rate by 16 when the overflow repeats, with the 32 KiB window. The division was later removed: after an overshoot at 400 Mbps it left the rate near 30 Mbps for 2 s | 13 |
| Probe at half the rate while earlier bytes are unconfirmed | 11 |
| Chunks of 2 KiB on slow links; not kept | 10 |

Each of these steps is within the noise. The wrong guess was that one more would reach zero. The seeds that remained had
links as slow as 200 kbps, which heartbeats and probes alone fill, or a queue shorter than one jumbo packet and a
timeout of a few seconds. With `failure_timeout` raised to 20 s, 1 of 3,000 such seeds failed instead of 20. So the
guarantee now states a least rate, 0.5 Mbps for each pair of relays or 2.5 Mbps with a timeout under 20 s, and the
checker permits errors below it. **This loosened the checker.** The generator still produces such links, and every other
promise is checked on them.

## Mistakes in the checker and the simulator

| Seed | Mistake |
| --- | --- |
| 4709 | A rank whose site's first rank is paused never joins, so it is unreachable without a fault of its own |
| 1772 | After a revoke, a peer may see the exit before the revoke |
| 1308 | The generated program deadlocked by itself: after a wildcard receive failed, two ranks waited for sends that neither would receive |
| 15253 | A slow transfer that only resent was cut off as a hang |
| 48576 | A rank that was restarted twice counted as dead from the first kill |
| 28706 | Alternating pauses of two relays counted as one certain cut, but the kernel of a paused process accepts bytes, so they did cross |
| 72375, 81399 | A restart during the join can leave the sites in different runs; the ranks that never join are then unreachable |
| 9658 | Outages 0.8 s apart counted as separate, although restarted relays need longer to carry data. The gap went from 0.5 s to 1 s plus six round trips, which also loosened the checker |

## Campaigns, and what is still open

| Commit | Seeds | Violations |
| --- | --- | --- |
| c64a9cf | 0..100000 | 9 |
| d211ab6 | 0..120000 | 6 |
| e13dd76 | 0..180000 | 5: seeds 19754 (fixed since), 107718, 123776, 131897 and 170803 |

The last one verified 85.5 million messages under 715,468 faults, of which 541,934 hit traffic in flight, and reached all
32 coverage counters, the rarest in 1,239 seeds. It ran at about 460 seeds a second on 24 threads of a busy 32-core
machine. One million seeds have not been run.

Every violation in these campaigns was a spurious verdict. Those that were shrunk and are not fixed have one of two
forms: a relay that corrupts every frame while the others corrupt a tenth, or a node pause that ends milliseconds before
the timeout together with a second fault (seed 48235 at d211ab6; 3 to 8 of 100 seeds of its shrunk scenario). Timeouts
are 1 to 4 s in these seeds. The last four seeds in the table have not been analyzed.

## The cost of a seed

A seed cost 74 ms of processor time on a loaded machine: 33 ms at 10 Mbps and 132 ms at 1 Gbps, mostly for the padding with
which relays measure a new link. Nine seeds in ten now have at most 50 Mbps.
