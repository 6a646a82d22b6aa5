# The windows of idle relays limited a busy pair

**Found by** the [runs on separate machines](target-size.md), with `shared` attachment and 32 + 32 relays. 90% of the machines had finished an exchange
after 7.6 s, and the last after 10.6 s. For those 3 s one pair of 192 MB was alone on the link, and got about 0.5 Gbps. All further figures are simulated.

**Cause.** A relay divided its inbound window of 80 MiB equally among the other site's relays, whether or not they sent. With relay subsets a pair
has two relays at each end, so it had 4 × 80 MiB ÷ 32 = 10 MiB for a round trip and a heartbeat interval of up to 40 ms: 1.0 to 1.2 Gbps on any link.
With 16 + 16 relays, a `relay_memory` of 2 GiB took the pair from 1.69 to 0.56 s, and 32 + 4 relays were as slow as 32 + 32.

| Option | Assessment |
| --- | --- |
| Memory that grows with the number of relays | Every relay would need the memory of the whole link |
| Larger subsets | Connections are why subsets exist |
| Windows in proportion to each source's rate | Every window would vary with each sample, also under even load |
| **An idle source keeps half of its part, and the busy ones divide the rest** | Chosen. Nothing changes while all sources are busy, or none is |

Only the last was built. A source is busy if it sent a quarter of its equal part in the last round. The rule applies only toward a site with subsets and over four relays, and
changes no message. The advertised windows still add up to the relay's. When a source's window shrinks, its earlier bytes remain in flight for a round
trip, in which all sources together can exceed the window by up to half. The hard limits, a sender's window and the receiver's delivery budget, are as before.

Time ÷ floor of the first and second exchange, `shared` attachment, one direction, 45 ms, 10 Gbps unless stated, one seed:

| Traffic | Relays | Before | After |
| --- | --- | --- | --- |
| One pair, 400 MB of surface fields | 4 + 4 | 1.26; 1.06 | 1.24; 1.07 |
| | 8 + 8 | 3.19; 2.59 | 1.86; 1.41 |
| | 16 + 16 | 5.61; 4.66 | 2.18; 1.62 |
| | 32 + 32 | 9.19; 7.55 | 2.23; 1.90 |
| One pair, 2 GB, 100 Gbps | 4 + 4 | 1.78; 1.46 | 1.48; 1.09 |
| 240 uneven pairs, 6 GB, 100 Gbps | 4 + 4 | 1.08; 1.01 | 1.08; 1.02 |
| … with a relay kill in the second | 4 + 4 | 1.08; 1.04 | 1.08; 1.04 |
| 480 uneven pairs, 2 GB | 4 + 4 | 1.03; 1.01 | 1.02; 1.01 |
| | 8 + 8 | 1.08; 1.05 | 1.08; 1.03 |
| | 16 + 16 | 1.11; 1.09 | 1.11; 1.09 |
| | 32 + 8 | 1.17; 1.16 | 1.18; 1.14 |
| 120 pairs, `zipf`, 1 GB | 8 + 8 | 1.43; 1.26 | 1.39; 1.31 |
| | 16 + 16 | 1.62; 1.47 | 1.54; 1.44 |
| 120 pairs, `many-to-one`, 1 GB | 8 + 8 | 2.34; 2.34 | 2.33; 2.20 |

The rows with 4 + 4 relays are from the first version, which also applied there. It failed `rare_loss_costs_little_at_100_gbps`, with 290 ms beyond the
floor against a limit of 240 ms. With four relays a pair's paths already have a whole window, so "Keep equal windows for up to four source relays" restored
the earlier behavior there, and gave up the gain of one pair at 100 Gbps.

**Cost.** More is in flight toward a receiver that stops. After a pause of 1 s in the middle of the one pair's transfer through 8 + 8 relays, 229 MB were resent
instead of 179 MB. That exchange still took 3.07 s instead of 3.24 s. With a loss of 1e-5 at 25 Gbps and 8 + 8 relays, two seeds took 1.56 and 1.34 floors instead of 1.50 and 1.39.

## What this does not explain

The simulator reproduces the slow pair, but not the whole tail, and the fix was not measured on separate machines.

- **Many pairs gain nothing.** With 16 + 16 relays, each sends at its equal share until the first have finished, after 1.25 of 1.8 s. The
  remaining excess is the uneven load of the subsets: a relay's share follows its siblings' rates, not their backlogs. A `relay_memory` of 64 MiB, which scales
  the windows to those of the real run, changed little: 1.12; 1.09 before, and 1.13; 1.09 after.
- **The real pair had half of the simulated rate,** and the relays named slow receivers as the limit. A notice of a long queue can leave a pair 2 MiB, which is 0.37 Gbps
  at 45 ms. The simulator has no processor time, so it did not show that.
- **Grants** already favor the largest backlog with every second one. But a rank holds only an equal part of the open grants, or two, so on a busy host
  its scheduling delay limits it. The real run had 66,000 expired grants. I read this from the code, and did not measure it.

**A wrong guess:** that a relay's rate stays at its equal share. The first runs showed exactly that, because they began 4 s after the relays, whose warm-up of 35 rounds
is longer with many relays. After it, two relays of 16 reach 4.9 Gbps each within 0.3 s, if the windows permit.
