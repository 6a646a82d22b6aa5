# A link that becomes very slow

**Problem.** "A slow link that makes progress is no failure", but a drop from 100 Mbps to 1 Mbps ended the job, also
with a `failure_timeout` of 60 s. Generated seeds had hidden this: they slow the link to 2 Mbps at the least, from at
most 50 Mbps. The checker had been given an exemption below 0.5 Mbps for each pair of relays, or 2.5 Mbps with a
timeout under 20 s.

**Method.** Simulated: 4 + 4 ranks, 2 + 2 relays, 100 Mbps, slowed at 40% of an exchange for three times the timeout
and 10 s; 6 to 10 seeds for each of MTU 1500 and 9000. The table gives the runs that failed.

| Rate, timeout | Before | Steps 1 to 4 | And step 5 |
| --- | --- | --- | --- |
| 1 Mbps, 3 s | 19 of 20 | 0 of 12 | |
| 1 Mbps, 60 s | 3 of 20 | 0 of 12 | |
| 250 kbps, 10 s | 20 of 20 | 2 of 12 | 0 of 16 |
| 250 kbps, 60 s | 20 of 20 | 0 of 12 | 0 of 16 |
| 128 kbps, 20 s | | | 1 of 16 |
| 64 kbps, 20 s | | | 7 of 16 |
| 64 kbps, 60 s | 20 of 20 | 4 of 12 | 0 of 16 |

Steps 1 to 4 remove separate causes of one collapse, and were not run separately.

1. **Liveness traffic had a fixed rate**, about 1.1 Mbps for four pairs of relays. Heartbeats and probes now take about
   a tenth of the measured capacity each, and the timeouts that wait for them stretch alike.
2. **The estimate never fell.** Spread over 32 streams, a slow link completes no TLS record, so it looks like a cut.
   The relays reconnected at the old rate, for ever. The first reconnection still does, because that is right after a
   real cut. If it times out within seconds, the rate starts again from 400 kbps or less.
3. **Control frames were not paced**, and each had four copies, ahead of the heartbeats. They now have a rate limit and
   a short queue, and lose their copies when they have to wait.
4. **Ranks blamed the peer** for frames that the relay had discarded, or for resends that waited for a grant. Relays now
   report when they discard frames on a slow link, and waiting is not counted.
5. A replaced connection on a slow link counts as such a discard.

**Rejected without being built.** A window that collapses after every timeout, as TCP's does, needs no second
attempt. But it would add six round trips to every healed cut, which is the common case.

## Connection attempts fill the link

Real sockets did worse than the simulator, whose handshake messages were one byte. Sixteen dialers that each start an
attempt every 100 ms need about 900 kbps for TLS, and QUIC needs several times that, so no handshake finished. The
simulator now has the real order of sizes, and its kernel answers a SYN while the process is paused.

Real processes: 2 + 2 ranks, 56 Mbps slowed for `T` + 10 s, MTU 1500 and 9000, round trips of 4 to 80 ms, on a loaded machine.

| Step | Result |
| --- | --- |
| Before | With UDP, 8 of 8 runs failed at 320 kbps (`T` = 10 s) and 130 kbps (30 s). Six seeds of the audit failed |
| 6. No attempt starts while one is in its handshake; QUIC waits until the peer is reached | 2 of those 8 |
| 7. New streams use TCP on a slow link. QUIC has no window here, and its retransmissions displaced the heartbeats | 1 of 8, then 0 of 4 |
| 8. Only probes after `T` / 2 without progress; a collapse divides the rate by 8, not 3 | 64 kbps (60 s): from 8 of 8 to 5 of 8. Simulated seed 608, a slower link after an outage of 0.8 `T`, passes |
| 9. The delay of step 6 follows the SYN's round trip, not a fixed 400 ms, and also ends while the answer is awaited. Streams end with the control connections that a new one outlives | 0 of 36 from 130 to 700 kbps; the six audit seeds pass |

Step 6 alone broke 30 of 100 seeds of `forgotten-streams-beside-new-control`. The first half of step 9 left 9 of 60, and
the second none: the scenario had passed only because both sides happened to replace their connections together.

No gain at 64 kbps (60 s), where 1 to 4 of 8 runs failed with or without them: a shorter probe, doubled timeouts, dialing
every 4 s, and probes only from the start. A collapse despite a stable connection made it worse (9 of 12). There a jumbo
packet takes 1.1 s, and a 45 ms queue drops whatever arrives meanwhile.

**A long queue was a different fault**, and it also failed with the default timeout. The SYNs alone, with the kernel's
repeats, their answers and the resets, take over 300 kbps. They kept the queue full, every attempt timed out after 4 s,
and to the relay that looked like a cut. Now attempts end before their SYN is repeated, except one that waits 24 s. If only
that one is answered, the link has collapsed. Simulated, failures in 12 seeds:

| Rate, timeout, queue | Before | After |
| --- | --- | --- |
| 64 kbps, 600 s, 2 s or 10 s | 12, 12 | 0, 0 |
| 130 kbps, 30 s, 2 s | 12 | 0 |
| 64 kbps, 60 s, 500 ms | 3 | 0 |
| 64 kbps, 60 s, 2 s | 12 | 5 |
| 320 kbps, 10 s, 2 s | 12 | 4 |
| 1 Mbps, 3 s, 2 s | 10 | 3 |

Dialing slowly in the middle of a long outage would have been simpler, but it misses a short gap between two outages.

**The remaining limit.** A link must carry 500 kB in `failure_timeout` + 3 s, and 64 kbps. Below that, the two
reconnections and a jumbo-size probe do not fit. With the default timeout only the 64 kbps matter.

## Traffic that no feedback limits

**Problem.** With three or more sites and every gateway at 2 Mbps, 1 run in 200 got a link verdict. The earlier attempts are in
[simulator-findings.md](simulator-findings.md#the-long-tail).

**Method.** All figures are simulated. *Worst* seeds are generated ones with four sites, at most 100 Mbps, jumbo frames and a
queue of 20 ms, given `T` = 1 s and every gateway slowed for 8 s. A temporary log gave each packet's kind and fate. Failures
are too rare to compare changes, so the measure was the *tail*: 100 times the mean square of a run's oldest evidence beyond
2 s. Each change had a switch that every seed set at random, so 2,500 to 5,000 seeds measured up to 26 changes. Differences
below a third are noise.

**What the bytes showed.**

- The estimate did not fall. It stayed at 2.4 MB/s for ten seconds on a link of a few hundred kbps (18599): a stalled link gives no
  feedback. So each confirmed probe released a window of 250 kB, or the warm-up's padding, and began the next overload.
- Between overloads the gateway was half idle, and still lost a third of the heartbeats. A jumbo probe takes 36 ms, and was
  written just before them.
- Probes arrived, but their streams were replaced before the confirmation.
- Heartbeats at 5 ms, or small messages, left seconds of backlog in the control connections.

| Change, as kept | Effect |
| --- | --- |
| Progress is dated by the peer's last bulk input, whatever became of the stream | Evidence older than 2.5 s: 76 to 46 of 300 |
| Probes follow the heartbeats of their tick | Tail 9.2 to 6.7 |
| No probe for 0.9 s after one has arrived at a peer that accepts only probes | 7.8 to 3.4 |
| Payload stops after one probe interval and 250 ms, not two intervals | 7.0 to 4.0 |
| The throttle: after a stall the window restarts from one frame, unless the probe was fast | 5.0 to 2.3 |
| No padding for 3 s under the throttle | 4.9 to 2.4 |
| No probe beside recent payload under the throttle | 2.0 to 1.2 |
| One control connection is replaced if the echo is 0.5 s late | 1.9 to 1.3 |
| A limit for control frames under the throttle; a blocked queue excuses the ranks' timeouts | None on the tail; each answers a traced failure |
| Together | Failures: 39 to 2 of 2,000 |

The throttle is the collapsing window that was rejected above. The time of the first probe undoes it, so `cut-heals` is no slower.

| Not kept | Tail |
| --- | --- |
| A collapse of the estimate after a stall, which also stretches the probes and the timeouts | 6.4 to 9.5 |
| 40 ms between the probes of different links | 5.8 to 10.1 |
| Longer timeouts on a restricted link | 6.9 to 8.9 |
| Yielding only to a link whose progress is 1.3 s old | 0.3 to 1.5 |
| A probe of one packet | Evidence older than 2.5 s: 46 to 81 of 300 |
| Sharing progress among siblings; a smaller least window | No change |

## Long queues, and links below the least rate

**Heartbeats follow their echo** on a slow or stalled link, and a connection gets 3 s more after an overflow, because its
replacement must cross the same queue five times. At 1 Mbps with `T` = 3 s and queues of 2 s, the first took the failures from 44% to
22%, the second from 41% to 25%, and both from 49 to 6 of 100. With links judged by arriving probes it is 0 of 100. Applied to
every link, the first made exchanges 32% slower beside one slow gateway.

A very slow link sends one copy of each heartbeat: its second copy was what a queue of 500 bytes dropped. Jobs at 200 kbps to
1 Mbps took 30 s instead of 41 s.

**At 200 kbps** three relays a site offered four times the capacity, because each kept its own least rate of heartbeats and probes.
After 3 s of that, up to four now share it. Of 600 generated jobs slowed for good to 200 kbps, 500 kbps or 1 Mbps, 17 had a
violation; 10 with shared probes, 7 with shared heartbeats, 3 with both, and 6 as kept, where an outage ends the sharing.

**Before the next section.** At 200 kbps, 15 of 700 such jobs stall for 15 s, finalize late or otherwise violate a promise. Probes and handshakes
still overload the link. No gain came from shorter chunks, charging probes to the pacer, a lower limit for control frames, slower
replacement of streams, or omitting the quick probes of a recovery (14 of 700).

## Stalls at 200 kbps

**Method.** All figures are simulated. Generated jobs of at most 50 Mbps and 2 MiB were slowed for good to 200 kbps, in both
directions or in one. Twenty failures were classified by the bytes of their last 12 s, and six were traced frame by frame. A run whose
switches had no effect gave failure rates from 1.2% to 2.2% in groups of 2,000 seeds, so single changes are mostly below the noise.

**What the payload waited for.**

- About half of all packets were dropped, and padding was usually most of the bytes written.
- Chunks arrived, but their receipts were late or lost, so senders repeated the same chunks for 15 s. A receipt without copies
  always took the first control connection, because one in TCP's backoff still accepts writes.
- Control frames of 12 kB were paced at 2 kB/s under a resend timeout of 1 s. Queues of two chunks had the same fault.
- Probes carried padding past queued payload, because the peer was suspected or needed a probe.
- A link that slowed during its startup kept a rate of 700 kB/s, because only a measured capacity could be outdated.

| Changes, cumulative | Violations in 1,200: both directions, one | Runs with 7 s without progress |
| --- | --- | --- |
| None | 25, 32 | 132, 81 |
| Receipts have copies; connections take turns; control frames of 2 KiB; saturation after 1 s, and no warm-up in it | 17, 27 | 88, 58 |
| A startup estimate can be outdated; saturation up to 110 kB/s; no extra heartbeats for a suspicion in it | 11, 13 | 84, 33 |
| **As kept:** in saturation, chunks of 4 KiB, and probes carry payload to suspected peers | 9, 15 | 33, 21 |
| Not kept: in saturation, half the probes, no quick probes, no yielding | 3, 9 | 18, 20 |

The last step raised the runs with errors from 283 to 320, and halving the probes tripled the tail of the worst seeds at 2 Mbps (0.9 to 3.1).
Of 1,000 generated seeds in which a slowdown and competing traffic overlap for 6 s, 9 failed before and 4 as kept. Of 1,500 with a cut at
2 Mbps, none failed either way.

No clear gain came from repeating the last six receipts, longer resend timeouts, one grant at a time, payload while the link needs evidence,
longer timeouts of connections, omitting a probe after a sibling's, or single heartbeats throughout.

**Still open.** The remaining stalls and late finalizes. No timer bounds them: probes renew the link's evidence, and an overload excuses the
ranks' timeouts. Generated seeds 392628 and 899749, which give a rare early link verdict, were not examined.

## A longer path after a slow period

A link that recovered from 200 kbps to 1 Gbps with 20 ms more delay each way carried about 150 kB/s after 28 s. The least round trip never
rose, so the added delay counted as each probe's transmission time, and no probe restarted the measurement. The minimum now restarts when three
or more samples agree within 5 ms for a second. A minimum over a sliding window was rejected without being built: on a congested link every
sample of a window can include a queue, and a slow probe would then look fast. The scenario is `longer-path-after-a-slow-period`.

## The estimate of the slow state

All figures are simulated, for a permanent drop to 64 kbps at `T` = 60 s, without full-size probes. The one-way transit time of a frame rests on the peer's
estimate of this relay's clock. Once the heartbeats wait in a queue, that estimate is early and the transit time is 0. The rate then rose to its
maximum, its jumbo chunks kept the queue full, and the link went down every 2 s, for good.

| Measure | Violations | Mean duration of a job |
| --- | --- | --- |
| One way | 8 of 100 | 117 s |
| Between that and the round trip, less the heartbeats' least round trip | 4 of 100 | 123 s |
| The same, less at most a probe's round trip | 2 of 150 | 99 s |
| **The round trip alone**, less the same | 1 of 150 | 114 s |

The round trip makes the fast direction of an asymmetric link seem slow. That is intended: each of its frames causes a heartbeat and an
acknowledgment in the slow direction. No gain came from single copies of the heartbeats, or from merging lost segments in the simulator's TCP, as Linux does.

**Still open.** If the slowdown loses the receipts of a long message, its sender repeats all of it in chunks of 1 KiB. The receiver acknowledges each
duplicate, and has no way to name the bytes that it already holds. Nothing new then arrives for minutes. [Receipts now name them](bug-late-finalize-on-slow-link.md).

## The states of a link

| State | When | Behavior |
| --- | --- | --- |
| `Down` | No answer has arrived for 0.6 s and two round trips. A pause of the relay itself does not count, up to 2 s | Nothing is written, so probes have the link to themselves. The connections are closed, after 2 s if the link was slow, so that TCP does not go on sending what it holds. After an answer the link waits up to 0.6 s until the other site's ranks are heard |
| `Slow` | Either direction is below 0.8 Mbps, feedback is overdue, an outage ends with a delayed probe, or the link loses packets while another link of the relay has just gone down; until the link measures 1.6 Mbps | One control connection and one TCP stream to each peer, and one short frame in flight, whose round trip sets the rate. Quick probes and handshakes raise it too. A frame that takes little longer than the last five probes lengthens the next ones, and the link is fast once 8 KiB take at most 40 ms longer, whatever its jitter. Payload gets 30% of the capacity, and control frames as much, which keeps the queue empty for probes |
| `Fast` | Otherwise | The mechanisms below fill the link |

With five or more relays, a link of 64 to 200 kbps alternates between `Slow` and `Down`.

## The interval at which a rank dials

A rank dials at a fixed interval of 200 to 300 ms, drawn for each rank, and not with exponential backoff, which would
delay the recovery from an outage. It waits 1 s after a refusal or a failed authentication, and while an attempt that
the gateway has accepted is unanswered. It sends nothing while its interface has no carrier.
