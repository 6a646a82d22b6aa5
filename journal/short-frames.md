# A million short messages through eight relays

**Problem.** 122,880 engines took 1.14–2.70 × the floor at 4 Gbps on real relays, and the control thread was blamed.
Each of 245,760 pairs sends 12 KB, so a relay forwards 6,000 frames a second each way, and a receipt for each.

All figures are from the virtual machines of [the earlier measurements](earlier-measurements.md#real-relays-many-engines-in-each-process), with 8 + 8
gateways at 4 Gbps. Each set of machines had one to three gateways from which the hypervisor withheld one or two of six
cores, and they changed between runs. Packet counts repeat within 10%; single exchange times do not.

## The profile

The control thread was not the limit. It used 0.19 cores for 31,000 idle heartbeats a second and 0.5 during an exchange. No
function of the engine had more than 2% of the relay's samples; thread wake-ups had 14%. The one thread of the machine's
network tunnel was at 0.85–0.94 cores, and it pays for each packet:

| Packets a second of one gateway, acknowledgments included | Before | After |
| --- | --- | --- |
| LAN, bulk: frames, grants and reports | 16,500 | 10,400 |
| LAN, control: receipts and heartbeats | 11,900 | 6,700 |
| Wide area, bulk | 15,400 | 6,500 |
| Wide area, control | 10,100 | 6,500 |

The worst exchanges had another cause. The site finished in 1.1 × the floor, except for the ranks of one slow gateway.

## Each change by itself

One set of machines. Each line of exchanges is one run.

| Change | Packets a second, mean of 16 gateways | Exchanges ÷ floor |
| --- | --- | --- |
| None | 50,800<br>47,200 | 1.64, 1.48, 1.53<br>1.22, 1.21, 1.26 |
| A: short frames for one peer fill a chunk on one stream | 41,300 | 1.65, 1.35 |
| B: a batch of control frames delays the next once for each peer | 45,200 | 3.21, which overran the schedule |
| C: relay and forwarder space the writes of short frames and receipts, by up to 48 ms | 38,800 | 1.19, 1.14 |
| A, B and C | 28,300 | 1.71, 1.28, 1.51 |
| Those and D: a peer's undelivered bytes count as its load | 29,600 | 1.19, 1.14, 1.14 |
| Those and E instead: a rank reports a demand that has halved | 28,800 | 1.25, 1.27, 1.21 |
| All five | 28,700–29,800 | 1.38, 1.20, 1.24<br>1.22, 1.42, 1.15<br>1.10, 1.07, 1.09<br>1.20, 1.10, 1.09<br>1.25, 1.08 |

With all five, the control thread fell from 0.50 to 0.44 cores, the bulk threads from 0.65 to 0.53, and the tunnel from
0.85 to 0.78.

**Batching alone did not shorten the worst exchange.** On another set of machines it took 3.15 ×. One gateway's path to a compute
machine carried 14 MB/s. The other site chose its peers by their wide-area queues alone, so that relay accumulated 58 MB.
With D it held at most 20 MB. D applies only to subsets: in a small job every relay waits for the same slow ranks.

**E rests on weaker evidence.** A slow relay's rate fell steadily through each exchange, as from 54 to 0 MB/s, and stayed low
when the link was empty. Its scheduler had the demands of 15,360 ranks, most of which their other relay had served, and it
prefers the largest. Expired grants fell from 30,400 to 22,100 a run. Slow gateways still fall to a few MB/s, so their own
delays, which they take for a queue, are a second cause.

**C waits only where the timeouts already allow for a busy relay:** for a sixteenth of the load allowance, and only beyond
2,000 writes a second. The engines of a test node share a thread, so their reports leave together. Those of real processes
will share fewer writes.

## What failed

| Attempt | Result |
| --- | --- |
| 100 ms instead of 48 ms for C | 27,800 packets; 1.13, 1.10, 1.09. No gain beyond the noise, for twice the latency |
| A hash table for the ranks' totals | Slower: it became the control thread's largest function, with 5% of the samples of a mostly idle period; the tree had 0.3% of a busy one. A node's heartbeats are from consecutive ranks, which a tree keeps together |
| Grants for a whole node at once | Not built after the count above: grants are under a tenth of the packets |

## A join that collapsed

One of the first eight joins never ended; it had A to D, which pass join frames unchanged. Each relay wrote 55 MB/s before any message was sent, which fits heard times of 40,000 ranges to
each node; the frames were not captured. The leader returned each welcome through the relay of its request, and neighbors
alternate between two. If one relay is ahead, every other rank is heard. With a thousand engines on each core, merging those
times stalled the nodes, whose ranks then bypassed their forwarders, and each got its own copy.

The welcomes of the commit now take the rank's own first relay, so the heard ranks grow as a few ranges. None of the next 20
joins collapsed, which is too few to prove the cause. Scattered failures still make long heard times, and their cost is unchanged.
Sending them less often would let a rank's evidence precede a loss of all relays by more than a verdict's 3 s allow.

## Result, and the remaining limit

The start (e35cb85) and the result, which also has the cheaper data path of [relay-cpu.md](relay-cpu.md), alternately on a fresh set:

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Before | 1.35, 1.12, 1.20 | 1.29, 1.19, 1.50 | 3.09, which overran the schedule |
| After | 1.09, 1.05, 1.06 | 1.12, 1.05, 1.05 | 1.11, 1.05, 1.05 |

With more gateways these machines carry 10 Gbps, where **the goal of 1.15 is missed**:

| Gateways a site | Exchanges ÷ floor | Control thread, tunnel (cores; mean and maximum) |
| --- | --- | --- |
| 16 | 1.34, 1.30, 1.25, 1.32 | 0.35 and 0.41, 0.80 and 0.89 |
| 24 | 1.31, 1.57, 1.19, 1.09 | 0.37 and 0.45, 0.75 and 0.83 |
| 24, on another set, three runs | 1.31, 1.31, 1.14; 1.26, 1.10, 1.11; 1.40, 1.28, 1.39 | 0.37 and 0.47, 0.74 and 0.84 |

The tunnels are nearly full, and bare TCP's slowest gateway carried 65% of its share. A rank's two relays are fixed, so two slow
neighbors delay their common ranks. Several slow exchanges were late at only one to three of the 48 compute machines.

The last three runs each had 800 to 1,000 suspicions between relays, replaced 6,000 to 13,000 connections and resent up to
314 MB. With 16 gateways there were 71 suspicions and no replacement. The cause of that difference was not isolated.
