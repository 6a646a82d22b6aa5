# Small segments on a path that drops large packets

**Problem.** A path with a wrong MTU and no ICMP passes handshakes and heartbeats, and no payload. The engines replaced each stalled
connection with one that stalled too, and the job ended after 2 `T` + 6 s: 20 minutes by default. Among 960 nodes, one wrong MTU is likely.
No socket set `TCP_MAXSEG`, although the dialer's SYN alone limits both directions.

**Decision.** `SegmentLimiter` wraps an engine, in the driver and in the simulator, so ranks, forwarders, peers and siblings share one rule.

1. The end of a dialed connection starts a series of tests of its path, at most once a second.
2. A test is a probe connection, without TLS, that carries one full segment each way. Small and full-size tests alternate.
3. Two full-size tests that connect and get no echo, each between two small ones that pass, limit the path to 1,200 bytes.
   The limiter closes the path's connections, and the engine dials them again. A QUIC stream becomes TCP.
4. A limited path repeats the series after 1, 2, 4 and then every 8 s. Any full-size echo restores it.

A cut fails the small test, and congestion lengthens it, which lengthens the timeout of the full-size one. Probes and operator requests always have small
segments, so they need no fallback. The local path has no engine, but already times stalls and can change sockets at any time: it dials with small
segments after a stall, and a handshake with padding is both its test and its next socket.

## Options

Only the last row was built. The others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| `Dialer` alternates sizes after each timeout | Every second cut would leave a healthy path with small segments, and need a second reconnection. Its four owners close connections in different ways |
| Pad each hello | A jumbo packet takes over a second at 64 kbps, in each reconnection. A path that drops even small segments would have no connection, and fail as an outage, after `T` |
| `tcp_mtu_probing` | A `sysctl` that needs root |
| A flag in the hello, for `status` | Unnecessary: both ends read the segment size from the socket |
| 536 bytes instead of 1,200 | Twice the packets, for paths below IPv6's least MTU |
| A controlled test beside the traffic | Chosen |

## Measurements

All are simulated. An exchange of 100 MB at 10 Gbps and 45 ms takes 1.35 s without a fault. The fault begins within it, with `T` = 10 min. Three seeds each:

| Fault | Direct ranks | Behind a forwarder |
| --- | --- | --- |
| The link, in one or both directions | 3.8 to 3.9 s | 3.8 to 8.3 s |
| One node's LAN | 4.0 to 4.8 s | 6.4 to 7.4 s |
| The LAN of both gateways of a site | 4.1 to 4.8 s | 6.3 to 7.1 s |

A node that first uses such a path in a later exchange is delayed then, by about 3 s. Most of each delay is the existing timeout of the stalled connection.
Behind a forwarder the LAN rows were first 7.5 to 11.5 s: the trunk was replaced only after the rank's second timeout. The forwarder now requests a
test when a rank reopens its channel. The throughput of small segments on real hardware was not measured.

The families `black-hole`, `black-hole-repeated` and `black-hole-impaired` had no error in 200 seeds each, with `T` from 1 s.

**Wrong guesses.** The tests were expected to displace the probes of slow links, and to need pacing. They did not: in an outage a test ends at its SYN.
`two-outages-200kbps` at `T` = 20 s had an early error in 1 of 500 seeds, before and after. And a TLS handshake was expected to need the fallback, but
its flights are shorter than a small segment. A stalled handshake starts a series anyway.

**A pause during a small test.** Seed 1167 of `black-hole-impaired` at `T` = 3 s had a false error, for which two of its three faults suffice: a wrong MTU, and a pause of the relays.
The kernel of a paused relay accepts the small test, whose echo then waits. The path took that wait of 1.2 s for transmission time, and multiplied it by 16 for a jumbo echo each way.
So the first full-size test had 19 s, and the stall timeout only 12 s. A constant limit would fail the full-size test on a slow link. Instead, a small test is repeated after each 3 s of that wait,
and the earliest predicted deadline counts. The seed's scenario went from 8 errors in 60 seeds to 0 in 120.

**A saturated LAN.** Most site-local streams then stall at times, and the tests of hundreds of pairs add to the load. The test of such an exchange failed once on a busy machine.
So while a rank sees congestion, it starts no test, and uses small segments only after a stall of 8 s. With twelve copies of that test on three cores, which overloads them, 7 of 48
failed before this change and 4 of 48 after it.

That wait of 8 s was a bug with a `failure_timeout` below it. A socket that has delivered a backlog, and that a black hole ends soon after, looks like congestion. When that evidence expired, the
verdict raced with the first dial with small segments. `black_hole_gets_small_segments_until_its_repair` failed once in CI, and then in 6 of 48 concurrent copies. The wait is now at most half of
`failure_timeout`, and 0 of 72 copies failed. A test with a cut before the black hole took 10.8 s before and 5.2 s after, but won that race in 6 of 6 runs, so it was not kept.

An independent test then ran this version and commit 0354fd4 side by side on three cores, and found no difference:

| Copies at once | Failures with the fallback | Failures at 0354fd4 |
| --- | --- | --- |
| 12 | 2 of 24 | 1 of 24 |
| 4 or 6 | 1 of 95 | 2 of 96 |
| 1, on a busy machine | 1 of 2, with no log | 0 of 2 |

The three verdicts with 12 copies were between ranks of one host, which use no TCP. The test's 48 ranks share an address space, and even with six copies their threads
waited in `mmap` and `mprotect` for up to 1.4 s. The verdicts with six copies were not traced; at least one of each version was between hosts. CI now gives the test eight slots instead of one.

## Stalls are timed from the last probe

A full-size probe had to fill a jumbo packet, so it was rare, and a relay needed other evidence to date a stall. A restart or an unrelated timeout
falsified that: at `T` = 60 s, a stall of almost 2 `T` with a restart ended [27 of 48 jobs](bug-stall-timed-from-the-last-probe.md). So the checker permitted an error after `T`.

A probe now fills 1,200 bytes, and one relay sends it every 2 s at any `T`. That is within the rank's margin of 6 s, so `stall_evidence.rs` is deleted, and the checker
permits the error only after 2 `T`. Siblings' reports reset the schedule, or every relay would probe at that rate.

The smaller probes also help the slowest links. `slowdown-64kbps` had 4 hangs and 5 late completions in 100 seeds, and with small probes alone 0 and 3.

The stricter checker found no violation in 3,000 generated seeds at `T` = 8 s. The new family `stall-twice`, two stalls of 2 `T` − 10 ms with the shortest gap, found two causes
in 4 of 600 seeds at `T` = 10 s:

- **The probes missed the gap.** Their retry after 0.5 s of heard time took 0.6 s, because that time advances in steps of 0.2 s. It is now 0.36 s.
- **A pair got no turn in the gap**, so its watchdog added both stalls: 7 of 12 seeds with 30 pairs at 10 Mbps. A pair now forgets the time before the end of a stall of the
  whole link, once any pair of its site has had a receipt since. Without that condition, a corruption that outlasts the link's stall would be reported late.

The same 600 seeds then had no violation. With a gap of 1 s, the 30 pairs went from 7 early errors in 12 seeds to 1 in 60; with 0.78 s, 2 in 24 remain.
An independent test compared the share of seeds with an early error:

| Link | Gap | Now | At 0354fd4, with a limit of 1,400 bytes |
| --- | --- | --- | --- |
| 10 Mbps | 1 s | 6 of 100 | 52 of 100 |
| 10 Mbps | 1.5 s | 4 of 100 | 13 of 100 |
| 10 Mbps | 2 s | 1 of 100 | 4 of 100 |
| 10 Mbps | 3 s | 0 of 180 | 0 of 100 |
| 2 Mbps | 4 s | 6 of 24 | 5 of 24 |

At 64 kbps, four stalls of `T` with gaps of 0.58 s first looked like a regression: 16 of 20 seeds against 5 of 20. But that compared a limit of 1,000 bytes with one of 1,400.
A slow link's chunks shrink to 1 KiB, so some payload passes the higher limit: in a lasting stall, 0354fd4 verified 30.6 kB with it, and 192 B with the lower one.
With equal faults, no limit is worse than before:

| `max_packet_size` | Early errors now | At 0354fd4 |
| --- | --- | --- |
| 600 | 36 of 36 | 36 of 36 |
| 1,000 | 32 of 36 | 34 of 36 |
| 1,200 | 0 of 36 | 7 of 36 |
| 1,300 | 0 of 36 | 4 of 36 |
| 1,400 | 0 of 36 | 6 of 36 |

## Open

- Separate stalls still add up if their gap carries no payload of any pair, as at 64 kbps. They can also add up for a rank that is cut off during the whole gap:
  2 of 60 seeds, against 28 of 60 at 0354fd4.
- With `attachment = "shared"`, the error for a lasting corruption of every frame was late in 7 of 9 seeds, and in none with direct connections. Commit 0354fd4 has that too.
  The simulator reports some of these as hangs; in the two that were extended, the error came after 64 s instead of 50 s, and at 1,269 s instead of 1,213 s
  (`stall-corruption`, seed 60022, `T` = 10 min; at 1,209 s with direct connections). Corrupt frames keep closing the forwarder's trunks,
  and the watchdog probably counts only part of that time.
- A black hole is found only when traffic stalls in it. An idle path keeps its segment size.
- Traffic still returns from a drained relay to a sibling that drops even small segments.
