# Scenario families, and what the checker requires

## The problem

A million generated seeds had three violations, while one cut of 590 s on a slow link ended the job in 14 of 24 seeds at the
default timeout. The generator drew no timeout above 12 s and no rate below 2 Mbps. Each failing seed got a fix and a regression
file, and the next change moved the failure to another seed.

## Families

A family fixes the pattern of faults, and lets the seed vary the job and the times. On the detector that preceded the liveness
monitor, at `T` = 60 s (simulated):

| Source | Violations |
| --- | --- |
| 1,500 seeds of the wider generator, all timeouts | 0 |
| `outage-64kbps` | 30 of 30 |
| `two-outages-200kbps` | 18 of 30 |
| `stall-beside-outage` | 48 of 100 |
| `repeated-carrier-loss` | 26 of 100 |
| `repeated-pauses` | 15 of 100 |

So a wider generator alone would not have shown these defects either. It finds unknown patterns; a family measures a known one.

## The checker's rules

**When a stall must give an error.** A deadline from the start of the fault would fail a job whose messages all fit into small
packets. So the deadline runs from when a message and a matching receive both wait in the stalled direction. It applies to both
ranks, and progress of other messages does not restart it.

**When a stall justifies an error.** The first rule subtracted every outage from the stall's time. It called 72 of 100 errors in
`stall-during-pause` spurious, although large packets had been dropped for longer than `T`. Now only outages during which no
stalling fault is active are subtracted.

**Repeated pauses.** A paused rank used to get 3 s without any pause, which never comes under swapping, so a hang passed. It now
gets 3 s of running time from its first resumption.

**Joins.** Any kill used to justify any refusal, and any outage longer than `T` a timeout, even one that had healed long before.

## The cost of a seed

Figures are processor time on a machine with far more runnable threads than cores, where a seed of the earlier generator took
41 ms. With timeouts uniform from 30 to 60 s, and 7% above, a seed took 83 ms, and the 6% above 60 s took 30% of the time. Most long
timeouts are therefore 30 to 40 s, but the gain is below this machine's noise: two samples gave 73 and 89 ms.
The aim of 30 ms is not met.

The profile is flat: no function has 5%, and the simulator's own code has about a fifth. Idle virtual time has no cost of
its own; the cost is the engines' frames, of which two thirds were heartbeats and padding between relays. Seeds with a timeout below
30 s, which are hardly idle, take about 50 ms.

## Carrier loss

Linux evicts a host's ARP entries with the carrier. A packet in that time wastes the request, and the next follows a second
later. A host that dials every 0.25 s, or retransmits, therefore misses every gap of an interface that flaps once a second. The simulator
models the entries; it drops the packets that Linux would queue, which is up to one dial interval more pessimistic.

Can any process use every gap? A plain listener in a network namespace lost its carrier for 0.35 s in each second, and a peer
dialed it in each gap (Linux, three runs of 12 gaps):

| The listener's process | Gaps with a connection |
| --- | --- |
| Writes one byte on each connection during the loss | 2, 3, 3 |
| Closes every socket 20 ms into the loss, and listens again with the carrier | 2, 6, 6: at best every second gap |
| Closes every socket *before* the loss, which no real process can | 12, 12, and one run of 0 that is unexplained |
| Writes, with `arp_evict_nocarrier=0` | 12, 12, 12 |

So the checker lets a gateway's carrier loss last up to a second longer. It allows a node that only for a loss of under 3 s that
follows a usable gap, because a node can close its connections and stop dialing.

**Closing without a packet.** A node that noticed the loss only when it dialed used every third gap, and missed its deadline in
1 of 4 real runs on a loaded machine. The eviction and the kernel's link notification come together, and since Linux 5.7 any process may
bind a socket to `lo`, where its reset then goes. So ranks and relays close their LAN sockets silently on that notification, which
is nearly the third row. A retransmission can still come first; the next gap is then free.

| `repeated-carrier-loss` | Noticed at a dial | Notified |
| --- | --- | --- |
| The family at `T` = 3 s, seeds with an error | 15 of 150 | 1 of 1,500 |
| The scenario on real sockets, first four exchanges, one run each | 2.1 to 2.8 s | 0.4 to 0.7 s |

The local path closes its sockets in the same way. With five to ten runnable threads for each core, and ranks late by 0.2 to 0.8 s, 2 of 20 real
runs failed there both without and with that, and none at the relays. A likely cause, not confirmed: in a blocked gap the node's listener
collects half-open connections, whose SYN-ACKs the kernel repeats in a later loss. A blocked entry is completed only by an ARP packet
from that neighbor, whose own entry is valid, so no unprivileged process can use the gap that follows a packet in the loss.

## Rates of the known deviations

Each case links to its cause and conditions. All but the last are simulated. `T` is `failure_timeout`.

| Case | Deviation | Seeds |
| --- | --- | --- |
| [One outage at 64 kbps, or two at the shortest gap](liveness-probes.md#open), of `T` − 10 ms | An early error | 0 and 6 of 1,000 at `T` = 60 s |
| [A permanent drop to 64 kbps](bug-late-finalize-on-slow-link.md), with a `T` for which that is below the least rate | A late completion, or a hang | 4 of 150 at 3 s |
| [Four sites with every gateway at 1.2 Mbps](bug-links-displace-probes.md#still-open), a round trip of 250 ms and a queue of 1 ms | An early error | 7 of 20 at 1 s |
| [One site's LAN returns briefly](bug-link-heard-within-lan-outage.md), within 0.75 s of the loss of the other's | An error 0.6 s late | 1 of 115,000 generated scenarios |
| [70 Mbps of competing traffic on a link of 96 kbps](bug-competing-traffic-on-slow-link.md) | Neither progress nor an error | 57 of 100 at 39 s |
| [A node loses its carrier every second](scenario-families.md#carrier-loss), with five to ten runnable threads for each core | It is unreachable within its site for `T` | 2 of 20 real runs at 3 s |

At the default `T`, 3,200 runs of 50 families (commit 1c1992e) had no early error, and three [late ones](../docs/known-issues.md#payload-stalls) under lasting corruption.
The table's first row is of commit 1d27e37, the second of the development version after commit 0354fd4, and the others of earlier commits. These commands give that campaign and the first two rows:

```sh
farlink sim --family all --failure-timeout 10m --seeds 60000..60064 --no-serialize
farlink sim --family outage-64kbps,two-outages-64kbps --failure-timeout 60s --seeds 60000..61000 --no-serialize
farlink sim --family slowdown-64kbps --failure-timeout 3s --seeds 0..150 --no-serialize
```

## The simulator's model

| Part | Model |
| --- | --- |
| Connections | Byte streams with partial reads, bounded windows, slow start, retransmission with backoff, handshake round trips, lost resets and half-open connections |
| Frames | Each is serialized and decoded, and arrives with its last byte. With `--seeds A..B --no-serialize` only corrupted ones are, which halves the cost and gives the same traces |
| Link | One rate and one finite queue for each direction between two sites, and for each slowed gateway; loss, jitter and the faults of [scenarios.md](../docs/scenarios.md) |
| LAN | A fixed delay. After a carrier loss, the first packet to a neighbor sends an ARP request. If that is lost, so is every packet to it until the repetition a second later. A process closes its LAN connections at the loss, and one in five is too slow to prevent a packet |
| Processes | Each has its own clock, which a `suspend` stops, and up to 1 ms of timer lateness. A resumed process serves its timers and sockets in random order. Half of the ranks have a `farlink exec` that reports their exit |
| Collectives | The production schedules of allreduce, allgather and broadcast, with verified results. Their site-local messages arrive at once |
| Payloads | Real bytes, in mixed element types and either byte order, computed on demand. The receiver's digest changes if a byte is wrong, missing or written twice |

A stream without a congestion window stands for QUIC, and a sensor's alarm starts the drain directly.

A generated seed has 2 to 4 sites, up to 7 ranks and 4 relays a site, any `attachment`, a link of 10 Mbps to 10 Gbps, a
random subset of the operation kinds and fault kinds, and often budgets small enough to force deferral. Its `failure_timeout` is
1 s to 10 min, and at least 30 s in half of the seeds. Slowdowns reach the least rate that the guarantees cover. Fault durations
cluster on both sides of the timeout, and gaps between faults just above the shortest that separates them.
Ranks have a [label](../docs/operations.md#labels) only if the scenario restarts one during the join. With `expect = "either"`, odd seeds have none even then.

## The checker's allowances

A join may time out only if faults left it no 3 s and a gap, or broke the run. It may be refused only after the death of that rank, or of its site's first rank.

A stall drops packets of 1,240 bytes, or has relays corrupt every frame. A stall and an outage next to it are timed separately.
A carrier loss may last a second longer, until ARP resolves; on a node, only every second one of a series.

A rank that is paused near its deadline gets 3 s of running time from when it first resumes. The time in which its own clock
stood still does not count.

## What the checker requires

The checker sees each rank's calls and results, and the times of the faults. It does not depend on the protocol crate. T is `failure_timeout`.

| Promise | Rule |
| --- | --- |
| Exactly once, in order, bit-exact | The nth successful receive of a channel has the length and digest of its nth send, and completes in that order. A wildcard tag does not overtake. A synchronous send does not complete before its receive is posted |
| No spurious errors | An error names one of its two ranks or their link. It follows that rank's death, an outage longer than T, or a stall longer than 2 T |
| Errors in time, never hangs | After a death, or a cut or pause longer than T + 3 s, every dependent operation fails within T + 3 s. A stall has [its own deadline](../docs/guarantees.md#what-counts-as-a-failure). Later operations of the two ranks fail, as do both finalizes. Every operation of a live rank completes |
| Local traffic | A message within a site fails only if one of its ranks did, and arrives within 3 s while both run |
| Bounded memory | Relays stay within `relay_memory` + 32 KiB a rank, and ranks within `send_buffer`, `receive_buffer` and `compression_history` |
| Expected outcome | The scenario's `expect` |

In a *stall*, small packets pass and payload does not. Heavy loss, partial corruption and the slowest links permit errors, but do not require them.

In the table of families, `Errors` counts the seeds in which an operation failed, rightly or not. `--failure-timeout` scales the faults of a family or a generated seed; in a scenario file and the `seed-*` families, it replaces only the timeout.
The suite runs 2,000 fixed seeds, or `FARLINK_SEED_COUNT`, and the shrunk past failures in `crates/farlink-sim/tests/regressions`. A panic in an engine counts as a violation.

The simulator also omits the post queue, matched probes, cancellation, BBR and thus long frames, the packets of QUIC, clock drift, sensor polling, socket buffers and a workload's `fields`.

## Keys that only the simulator takes

`slow_start_after_idle = true` makes the simulated TCP restart like Linux's CUBIC. `max_status_range_count = 1` makes a small job use the summaries of [large sites](../docs/scale.md).

For `farlink sim` only, an `[operations]` table replaces `[workload]` with a seeded random program.

| Key | Default | Meaning |
| --- | --- | --- |
| `messages`, `duration` | 100, 2 s | Sends, spread over this time |
| `max_length` | 256 KiB | Lengths are log-uniform up to this; element types are mixed |
| `pairs`, `tags`, `communicators` | 8, 2, 1 | Channels; a few pairs are far busier than the rest |
| `burst`, `wildcard`, `probe`, `synchronous`, `unbuffered`, `late_receive` | 0 | The probability of each for a message |
| `fields` | `false` | Every message is a compressible field, mostly with the same length as the last on its tag |
| `collectives` | 0 | Calls of allreduce, allgather and broadcast on all ranks, spread over `duration` |
| `revoke_at` | never | A random rank calls `revoke` |
| `deadlock` | `false` | Two ranks end with receives that nothing matches. It needs `deadlock_timeout` |

For `farlink sim` only, `run` gives the scenario's run a [name](../docs/ensembles.md), and each `[[neighbor]]` table adds a run on the same relays. Each of its ranks
sends `messages` of `length` bytes to the next site, `window` at a time. It also has a `name`, a list of `ranks`, an optional `start`, and an optional `fault` of its
last site: `kill`, `pause` or `revoke`. Counters that begin with `neighbor.NAME.` have its outcome.
