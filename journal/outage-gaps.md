# The gap between two outages

**Problem.** Outages that are 0.5 s and six round trips apart must count separately. A few seeds in a million failed
that: 2005406 and 64980 at 1 Mbps, and 2001382 behind corruption. Every figure here is simulated.

**Method.** `crates/farlink-sim/tests/outage_gaps` takes the topology and the workload of a generated seed, and replaces its faults:

| Family | Faults |
| --- | --- |
| *gap* | Two outages of nine kinds, each 10 ms under the timeout, the shortest gap, and one of seven impairments |
| *chain* | Three outages of random kinds and lengths |
| *firewall* | Connections forgotten ten times, with a timeout under 2 s |

At 1 Mbps, 166 of 567 *gap* seeds failed; at 2 Mbps, 23 of 567; with the other impairments, 7 of 2,857.

## What the gap was spent on

The guess had been fixed intervals. The traces showed losses that the relays caused themselves. *gap* 757 has 2 + 1 relays, a
round trip and a queue of 45 ms, and 771 ms between its outages:

| ms | Event |
| --- | --- |
| 6 to 135 | The first control connection and stream are dialed and authenticated |
| 163 to 196 | Probes, the ranks' resends, reports to every peer and six more handshakes start together. A jumbo packet fills the queue for 72 ms, and most of the rest is lost |
| 287, 301 | **Both probes have arrived** |
| 293 to 561 | Heartbeats of one direction wait behind lost segments, 245 ms for each retransmission. Their silence causes more handshakes |

So the link had carried everything that proves it, by 40% of the gap. But the proof also needed a confirmation and an echo,
in order, on another connection, through the queue that the probe had just filled.

## Changes

Failures of the 1,134 *gap* seeds at 1 Mbps below 7938, with the changes applied in order. Differences under five are noise.

| Change | Failures |
| --- | --- |
| None | 166 of the first 567 |
| Ranks judge a link by the bulk bytes that **arrive**, and a connection's handshake dates its frames | 67 |
| Routed control frames wait for the first confirmation | 40 |
| No report to every peer for each new connection; by mistake, none to that peer either | 77 |
| One stream from each side until the link has progress | 73 |
| A probe on a new stream does not wait for a heartbeat | 55 |
| The report travels ahead of the probe, on its stream | 25 |
| The report to that one peer | 20 |
| Heartbeats and siblings pass the evidence on, for ranks that do not use the probed relay | 21 |
| Silent peers are dialed in turn; 4 + 3 relays had started 48 handshakes at once | 11 |
| A probe of 4 KiB instead of 9 KiB at MTU 1500 | 9 |
| The peer with the oldest probe is next, after 100 ms if its stream is new | 6 |
| Merged with the throttle for congested links | 9 |
| Control frames also wait after a pause, and an old confirmation does not release them | 2 |
| The pairs' timeouts below, and heartbeats paced by their echo | 0 |

Those seeds guided the work. **Of 1,500 new ones, 8 fail**; they were not analyzed. The other impairments pass all 6,804
seeds, 1,000 new *firewall* seeds pass (3 of 1,000 failed before), and 3 of 2,000 new *chain* seeds fail, at 1 or 2 Mbps.

If large packets are dropped in one direction, the receiving site now makes the verdict, and sends it in the direction that works.

**Dating by arrival made one error a whole timeout late** (1,194 s at 600 s). A relay that resumed read old bytes from its
sockets, and fresh heartbeats dated them, while large packets were being dropped. A review found it; the checker sets no
deadline for that fault. After a pause, arrivals now count only once a heartbeat has been echoed, on a new stream,
or after 30 ms without input. Without the last condition, seed 2144's scenario failed under 13 of 1,500 seeds.

## Unreachable peers

| Scenario | Cause | Fix | Rate |
| --- | --- | --- | --- |
| *firewall* 657 | Each forgotten connection counted as a collapse, down to 16 kbps. Only a probe at 16 Mbps restarted the measurement, and the link had 10 | A probe above 4 Mbps restarts it from half of its rate, also one that consists of payload frames | 36/40 to 0 |
| | | Taking a fast probe for a sign of an outage instead; not kept | Left 28/40 |
| *gap* 2227 | A pair's timeout excluded only its longest outage, and forgot that one when its route flapped | Excluding the four longest | 13/50 to 15/100 |
| | | Excusing resends that wait 0.3 s in the relay's control queue; not kept | 25/200 |
| | | Recording the last eight, whether the pair is failing or not | 0/200 |

## Found on the way

| Test | Cause | Rate |
| --- | --- | --- |
| `trunk-answers-in-one-direction` | A peer's resends ended the suspicion of a trunk whose other direction was in TCP's backoff | 17/1500 before this work, 27 during it, then 0 |
| `bursts-into-a-slowed-link` | The simulator retransmitted a burst of 64 kB whole if the receiver had closed its socket, which blocked a 20 ms queue for seconds | 1/60 to 0/100 |
| `ranks_of_a_large_site_keep_their_connections_to_late_relays` | Lingering ranks counted the exit of their forwarder as lost connections | The count was wrong under 4 of 6 seeds before this work |

## Rejected without being built

- Counting the return of heartbeats as progress, once for each outage. A cut followed by dropped large packets would then
  get its error a whole timeout late.
- Accepting either an arrival or a confirmation. Each site would have one of them while one direction drops large packets.

## Still open

**A late finalize behind total corruption.** With permanent corruption in one site and one short outage, 6 of 3,000 seeds
end 0.02 to 1.5 s late. In five of them a relay took the closed connections or its waiting frames for an overloaded link,
which restarts the pairs' timeouts, and the deadline has only 0.2 s of slack. Withholding that excuse after a corrupt frame
would risk a spurious abort on a slow link with little corruption, which is worse than a late error.

**Partial corruption in a gap of total corruption.** Seed 2001382 fails under 1 of 200 seeds. A bulk frame and its receipt
must both pass in the gap, and there are few attempts.
At 2 Mbps, *gap* 562 fails under 42 of 400 seeds even without corruption in the gap.

**Dropped large packets from the start of a pause of all relays.** With a pause of 20 s that begins within 0.2 s of a one-way
drop, 15 of 900 runs have no error after 33 s, at a timeout of 30 s. In one trace a report on an old stream passed for a
probe, but sending reports only on new streams gained nothing (the figure is with that change; 5 of 450 without it).

## Why the promised gap has its length

When an interface loses its carrier, Linux evicts its ARP entries, and repeats a lost request once a second. So ranks and relays close their LAN sockets at once and without a packet.

No protocol can tell two outages from one without an exchange between them. A probe takes two and a half round trips with
its TCP handshake, and a round trip is lost at either end of the gap, where packets are in flight. The 0.5 s is not physical:
it covers the intervals between probes, between a rank's connection attempts (up to 0.3 s) and between reports (0.2 s).
