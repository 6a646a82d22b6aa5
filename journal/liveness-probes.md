# Liveness probes

**Problem.** The evidence that a link worked was bulk traffic, which the rate controller scheduled, and the controller read
`failure_timeout`. Its intervals grew with `T` and the slack of 3 s did not. At the default timeout, one cut of almost `T` at
64 kbps ended the job under every seed.

**Decision.** `LinkMonitor` reads only the time and echoes of this relay's own send times. While the control connections deliver
echoes there are no probes. Otherwise each probe takes a new TCP connection, so none waits for TCP's backoff, and its third
message tells the accepting end too. A full-size probe at a low rate finds a payload stall. The data plane reads whether the
monitor finds the link up, and has one state: `Down`, `Slow` or `Fast`.

| Without tests | Commit 1e04c37 | After |
| --- | --- | --- |
| Code that decides a link verdict | 39 files, 7,900 lines | 4 files, 350 lines |
| Its constants | 257 | 14 |
| The same with the transport of probes and heard times | | 9 files, 1,270 lines, 35 constants |
| States of a link | 4 controller modes and 12 overlapping conditions | 3 states; `Fast` keeps the 4 modes |
| `RelayEngine` | 115 methods in 19 files, 30 fields | 49 methods in 3 files, 11 fields |
| All of `relay/` and `liveness/` | 5,720 lines, 193 constants | 7,700 lines, 208 constants |

The relay did not shrink: its constants now cost time when they are wrong, and reach a verdict only through the link's queue.

## The deadline of a payload stall

Both variants were built: full-size probes frequent enough for `T` + 3 s (commit a13046b), and one in each quarter of `T`, for
2 `T` + 10 s (commit fe7df5a). Each ran the same 3,080 simulations of 12 families, at `T` of 3 s and 60 s.

| Spurious errors | `T` + 3 s | 2 `T` + 10 s |
| --- | --- | --- |
| Two outages at 200 kbps, `T` = 60 s | 14 of 150 | 1 of 150 |
| Two outages at 1 Mbps, or with 20% loss | 4 of 600 | 0 of 600 |
| All | 20 | 1 |

With `T` + 3 s, a permanent drop to 64 kbps also stalled or failed under 14 of 40 seeds instead of none, and took six times as
long, because the probes filled the link. The later deadline was kept.

## Gains of single changes

| Change | Before | After |
| --- | --- | --- |
| In `Slow`, a probe that overtakes a frame replaces the connections | 29 of 300 seeds fail under repeated forgetting | 4 of 300 |
| In `Slow`, a quick TLS handshake raises the estimate | 6 of 600 | 0 of 600 |
| An overload ends the warm-up | 4 of 600 seeds finalize late with seven relays at 2 Mbps | 0 of 800 |
| A relay that hears no rank asks to be avoided after 150 ms instead of 200 | One of 8 seeds loses just over 0.5 s behind a forwarder | None of those 8 |

## One full-size probe for both sites

All figures are simulated. In each of five traced early errors at 64 kbps, a full-size probe followed another large packet. Every relay
sent its own, all at the same time, and TCP retransmitted them for up to 24 s, also while the link was down.

Each probe now carries the age of the newest full-size packet in each direction. The relays of both sites wait for different times, so
the first one probes for all. A newer result, or a reset of the link, ends the open full-size probes. With that, the round-trip measure of
[slow-link.md](slow-link.md#the-estimate-of-the-slow-state) and 0.25 s more slack, early errors in 1,000 seeds at `T` = 60 s fell from 16 to 1 after one outage
at 64 kbps, and from 13 to 4 after two.

**The schedule has the stall watchdog's clock.** It had counted the time in which the link was up, and the ranks the time in which it was
heard. While a site's only relay restarted every 0.7 to 0.8 s, the ranks reached their limit first, and 3 of 8 healthy jobs ended. The same
happened with real processes on a loaded machine.

## Resuming after a cut

A link that became fast dialed up to 0.1 s later, and all relays probed at the same instants, because the cut had silenced them together. They now dial
at once, and each has its own phase. A simulated cut of 2.45 s at 400 Mbps adds 0.39 s beyond its length, instead of 0.49 s. Two round trips of
the first probe remain. Dialing at its handshake would save one, and was not built: on a link that has become slow, TLS would displace the probes.

## A relay without a processor

A relay that did not run for half a second found its link `Down`. If the same load then delayed a probe by 8 ms, the link became `Slow`. The logs of
starved real processes show that sequence of reasons. The silence now counts from when the relay runs again, for pauses of up to 2 s. Without that
limit, a relay resumed from a long pause at its former rate, and two outages at 64 kbps failed under 54 of 500 seeds instead of 5.

## Tried and dropped

- **Ten probes a second from every relay.** With several relays a site they alone filled 64 kbps.
- **`Down` after 1 s of silence.** After a sudden slowdown, TCP's retransmissions then displaced the probes for too long.
- **Answers to probes that had waited through a pause.** Their direction of the link could have failed since, so a one-way cut
  looked like a gap.
- **Unlimited open exchanges.** After a one-way cut, the retransmissions of all of them arrived together.
- **A wait in proportion to a probe's own handshake.** A pause or a repeated SYN lengthens that, and it suspended the probes for
  seconds. The model checker found this too, and two more: a pause that spaced the probes, and a lost confirmation.
- **Padding to measure a link again after an overload.** With seven relays at 2 Mbps it took over half of the link.
- **A probe interval in proportion to the site's relays.** No gain at 64 kbps in 900 runs, and a sole survivor would miss a gap.
- **A short `TCP_MAXSEG` on a slow link.** Not built. The packets that remain harmful were written before the slowdown, and the full-size probe must stay full.
- **`Down` by the lesser of two round trips.** It removed one traced early error, and changed no rate measurably.
- **Fewer probes on a delayed link.** At 64 kbps the probes of four relays fill the link, and their losses cause more probes. The table has the violations in 60 seeds
  of the three known issues at that rate. The last change nearly ends the pauses, but it ages the heard time before a cut and may miss a gap, which risks early errors.

| Change | Cut of almost `T` | Separate stalls | Neither progress nor an error |
| --- | --- | --- | --- |
| None | 22 | 20 | 9 |
| One open exchange for each link, not each peer | 22 | 22 | 7 |
| No probe within 0.3 s of any exchange | 22 | 22 | 9 |
| In the first 1.5 s of a silence, probes 0.2 s apart for each relay of the larger site | 22 | 28 | 1 |

## Open

Later fixes cover [shared gateways](bug-links-displace-probes.md), [many relays](bug-late-finalize-on-slow-link.md) and [the gaps between stalls](bug-stalls-add-up.md).

- **Two jumbo packets from before a slowdown to 64 kbps take 2.2 s.** A cut of almost `T` that follows at once makes one outage of more than `T`.
  The relays cannot tell it from a cut at the slowdown, whose error is due 3 s after `T`.
- **With five or more relays at 64 to 200 kbps, probes take most of the link**, which then alternates between `Slow` and `Down`.
  Each relay probes for itself. To share that work, a site's relays must hear each other during an outage, and only those of large sites do.
- **Links that share a slow gateway displace each other's probes.** The scenario `probes-fill-slow-gateways` fails under 0.4% to 1% of its seeds, against
  3.6% before. Shorter chunks, a division of the slow estimate among the links, and a sliding period for the backlog check gained nothing measurable. A feedback timeout of
  0.3 s left 0 of 400, but it expires before the link is `Down`, so every cut would end in `Slow`.
- **At 20% loss, every probe that could report a rank in the shortest gap can be lost.** In seed 7006 of `two-outages-loss` (commit 76d0ae7f), a site's gateways
  return for 561 ms. Rank 8 reconnects after 213 ms, when its forwarder's SYN is repeated. The last answer that arrives was written 5 ms earlier, and reports the link
  and rank 7. Each of the five later probes loses its SYN or SYN-ACK, which has a probability of 0.36. So the other site adds up the outages of rank 8, and declares it silent.
  With 19 such gaps in each run, 23 of 200 seeds fail with one relay at that site, 15 with two, and none with two and without the loss.
  It was not fixed: more probes would only lower the rate, and would fill the slowest links. A shorter interval only during the recovery of a link without a queue was not tried.
- **Two stalls of almost `T` on a slow link add up**, if no payload crosses the gap between them.
- **Peers keep their own rules for a silent connection.** `Dialer::check_silence` covers dialed connections, and half of a peer's are accepted ones.

## Why a stall has the later deadline

A stall has the later deadline because only padded probes can show it. Probes frequent enough for `T` + 3 s [ended healthy jobs](liveness-probes.md) on slow or lossy links.

## The security of probes

Probes are the one exception to TLS, because they must cross a failing link in few small packets. Each is three messages
on a new TCP connection to `wan_address`, sealed with AES-256-GCM-SIV under random nonces and a key derived from the secret.

- **Contents.** Clock readings, relay indexes and incarnations, run ids, the job's digest, the heard and the finalizing ranks, and declared failures with
  their causes. Never payload.
- **No forward secrecy.** A secret that leaks later decrypts recorded probes.
- **Forgery.** A relay sends nothing before it has opened an authentic message.
- **Replay.** A recorded request gets a sealed answer, which shows that the relay runs, and holds one of at most 1,024
  connections for up to 24 s. It renews no heard time and adds no fact: that takes the echo of a time that was sent on the same connection.
- **Tests of the segment size** are sealed in the same way, and also use `lan_address`. Each is one message of padding, which the relay returns once.

## What counts as a payload stall

`FullSizeSchedule` (`liveness/full_size.rs`) pads one probe in each direction to a full
[small segment](../docs/architecture.md#mtu-black-holes) every 2 s, and repeats an unanswered one after about 0.4 s. Probes and siblings pass the result on, so
one relay probes for all. A rank's `StallWatchdog` counts the time in
which a link is heard and passes none of them, or a peer is heard and sends no acknowledgment. Deferred data does not count, nor does waiting for a turn
while other ranks of the site get acknowledgments, which heartbeats and statuses report, unless all the rank's bulk connections keep stalling.
Beside such acknowledgments, a pair also needs five late timeouts that no overflow of a relay explains. It
declares a failure at twice `failure_timeout` plus 6 s. Its clock is the heard time, which stands still in an outage. A link's stall also needs an
overdue full-size probe. Its end, and an acknowledgment of any pair, restart the count of every pair.

## What a probe carries

`farlink-net/src/probe.rs` seals a probe's messages with AES-256-GCM-SIV. The answer and the confirmation also carry the heard ranks and the run log, and name their process, which shows a replaced gateway.

## The rules of a link failure

1. When answers stop, a relay dials up to ten [probes](liveness-probes.md) a second. Each is a new TCP connection without a TLS handshake, so none waits for TCP's backoff.
   Reports on the control connections count as answers, so a healthy link needs no such probes.
2. A probe is a request, an answer and a confirmation, so both sites get an answer even if only one can dial.
3. An answer echoes the send time of what it answers, which becomes the link's **heard time**. That proves both directions since then, however long the answer waited in a socket.
4. Relays pass the heard time to their ranks. A rank's `FailureDetector`, never a relay, declares the failure.

A link is down once no probe is answered for 0.6 s and two round trips. Each relay probes for itself, so with five or more relays, probes take most of a link of 64 to 200 kbps.
