# Feedback on a lossy link

**Problem.** With QUIC selected, `high-loss` took 1.34 to 1.50 times the floor at 10 Gbps, although QUIC has no congestion window. Its
exchanges became slower one after the other. A trace of the controller at each heartbeat showed that its inputs were wrong, not its rules.

| Input | What the trace showed | Change |
| --- | --- | --- |
| Packet loss | A loss is reported a round trip after its packet has left. The last period of each transfer had those reports and few packets, so it counted as an overflow: the capacity fell from 1,099 to 906 MB/s | An overflow is measured against the busiest period whose losses can still arrive |
| Delivery rate | It counted bytes in stream order. A repair released up to 2,632 MB/s on a link of 1,175, shares jumped between 0.5 and 0.9, and the streams looked backed up, which stops probing | The receiver also counts the bytes that wait for a repair (`Engine::handle_held_input`) |
| Heartbeats | The control connections were CUBIC streams, with about 13 packets a round trip at 1% loss. One relay kept 42 MB unconfirmed for seconds, which is the window of one of its two peers. Probably the late heartbeats had taken the other's weight | A lossy link gets two more control connections, over QUIC |

## Measurements

`farlink bench --case CASE --ranks 16 --exchanges 3`: 10 Gbps, 16 cores of a busy machine, **one run each**. The processors limit the last row of `high-loss`:
its timers were 0.5 to 1.5 ms late.

| Version | `high-loss`, × floor | Control p99 (ms) | `long-loss`, × floor |
| --- | --- | --- | --- |
| Before | 1.34, 1.47, 1.50 | 135 | 1.18, 1.17, 1.12 |
| Loss and delivery rate, not measured apart | 1.43, 1.37, 1.39 | 170 | 1.13, 1.16, 1.16 |
| And control connections over QUIC | 1.12, 1.22, 1.19 | 48 | 1.19, 1.15, 1.12 |

Simulated at 1 Gbps, the worst third exchange and control p99 of three seeds:

| Version | 0.1% | 1% | 0.1% and 150 ms |
| --- | --- | --- | --- |
| Before | 1.038, 28 ms | 1.060, 60 ms | 1.110, 290 ms |
| Loss and delivery rate | 1.031, 28 ms | 1.068, 57 ms | 1.076, 278 ms |
| And control connections over QUIC | 1.046, 29 ms | 1.067, 29 ms | 1.091, 224 ms |

The two further copies of heartbeats and short frames cost about 1% of such a link. At 200 Mbps and 0.5% loss they cost 4%, for a control p99 of 32 ms instead of 47, so only links above 800 Mbps get them.
Simulated at 100 Gbps with four relays a site, MTU 1500, 30 GB out and 1 GB back, the first exchange of one seed took 1.064 with a loss of 1e-5, and 1.038 with 1e-3.

The other cases ran once each afterwards, on 8 cores at 4 Gbps with 8 + 8 ranks. The emulator took 3.7 to 4.3 s/GB with 256 TCP streams a pair, so the processors limit the first two.

| Case | × floor | Case | × floor |
| --- | --- | --- | --- |
| `loss-without-udp` | 1.33, 1.31, 1.52 | `shared-link`, ÷ the remainder's floor; the others kept all of their 1 Gbps | 1.04, 1.04, 1.04 |
| `firewall` | 1.25, 1.25, 1.15 | `idle`, 3 s, with the false blockage below | 1.16, 1.13, 1.04 |
| `policer`; without UDP | 1.06, 1.10, 1.09; 1.51, 1.12, 1.11 | `idle-message`, 2 s, 10 Gbps | 1.11, 1.08, 1.06, 1.08 |

At 150 ms, the repair of the last chunks and their acknowledgment take 1.5 round trips, or 0.086 of the floor. The first exchange also overlaps the warm-up, whose overshoot leaves the capacity up to 30% low for 20 rounds.
Four attempts at that were not kept. Simulated at 1 Gbps, as the mean first exchange of six seeds with and without loss, from 1.45 and 1.21:

| Attempt | 0.1% | No loss |
| --- | --- | --- |
| The capacity follows the site's sustained rate within 2% instead of 10% | 1.45 | 1.20 |
| No overflow within three rounds of a long queue | 1.46 | 1.23 |
| A sibling that uses three quarters of its share keeps all of it | 1.32 | 1.20, but the worst second exchange 1.15 instead of 1.05 |
| The gain halves its distance to the former capacity in each round | 1.42 | 1.23 |

## Relay memory

`farlink bench --case loss` on 8 cores broke "Bounded memory" with 268 MiB, against a limit of 259. In a second run, which peaked at 222, a relay had 136 MiB of frames and 58 in sockets.
The budget's parts add up to more than the whole, because a TCP stream's bytes leave the sender's socket when they reach the receiver's. A QUIC sender keeps them until the
other process has read them, so both windows were full at once. A relay now lowers the windows that it advertises by what its own QUIC frames take beyond half of their window.
The memory also follows the least round trip now, which retransmitted heartbeats do not lengthen. The first command then peaked at 231 MiB, in one run.

## A shortage of streams, or of processors

Bytes that wait for either relay's processors looked like a limit of each flow. That doubles the streams, shortens the chunks to 192 KiB, and at the greatest count selects QUIC, all of which cost
more processor time. A shortage now needs the kernel's evidence, unsent bytes or time limited by the send buffer, on 30% of the TCP streams, and a delivery rate that is not growing as in slow start.
Only unit tests show this: a run at 25 Gbps on 8 cores doubled nothing with or without the change.

## A healthy link that counted as blocked

In one run of `idle` at 4 Gbps, a relay reset its connections with `BlockedStreams` 1.4 s after an exchange, and the next exchange took 1.13. A path is blocked if less than half of its backlog is confirmed within
a period. That backlog counted whole frames, and the confirmations only new bytes. A period that began when the last frames of a transfer had almost been read could therefore never reach half. Both now count bytes.

## Not built, and wrong guesses

- *QUIC should deliver frames out of order.* With 64 streams, the order held back only about a quarter of the unconfirmed bytes at 0.1% and 150 ms. At 1% nearly every chunk waits for its own repair.
- *QUIC's processor time has a hot spot.* In a profile of `loss` at 4 Gbps, copies were 22% of a relay's time and the control thread 28%, and no other function had 3%. A `sendmsg` without the staging copy could save at most 7%.
- *A pause of the loss is judged by the mean.* That mean included the periods without loss, so the startup's overflow in a shallow queue looked random in 1 to 3 of 16 seeds. It is now judged by the periods with loss.

## A shallow queue

On sockets, with `--udp --queue 5ms` at 2 Gbps, four exchanges took 1.14, 1.13, 1.09 and 1.04. The trace is a sawtooth: the probe overflows the queue before the feedback arrives, the rate falls by 15%, and doubling steps
take it beyond the capacity again. Simulated at 1 Gbps, as the mean of the third exchange:

| Attempt | TCP | QUIC |
| --- | --- | --- |
| None (8 seeds) | 1.14 | 1.20 |
| Chunks of half the length, and a quarter of the pacer's burst | 1.08 | 1.20 |
| Steps that grow by 5% instead of 15% | 1.15 | 1.08 |
| A window of two rounds instead of three | 1.18 | 1.18 |
| No doubling below the rate of the last overflow (4 seeds from here on) | 1.12 | 1.16 |
| And a return to that rate by halving the distance, as in CUBIC | 1.12 | 1.20 |
| No half rate during the repair | 1.17 | 1.15 |

None was kept. Seeds vary by more than these differences, shorter chunks cost processor time, slower steps delay every other recovery, and a quicker return takes from loss-based flows.
The limit is the feedback: a probe of 2% fills the 2 ms that the chunks' bursts leave of the queue within the 100 ms that a measurement takes. The simulator also retransmits a stream's lost bursts at once, which overflows the queue again.

## Where the time goes at 10 Gbps

The last figures of `loss`, `high-loss` and `long-loss` were far above the simulator's. A temporary counter in the sender divided each exchange by what its next frame waited for.
These are single runs on an idle 32-core machine, before the changes below. The times are one relay's, in seconds, in the first exchange.

| Case | Ranks a site | × floor | Pacer | No frame from the ranks | Windows | After the last write |
| --- | --- | --- | --- | --- | --- | --- |
| `loss` | 48 | 1.37, 1.27, 1.25 | 1.21 | 1.32 | 0.73 | 0.10 |
| | 12 | 1.05, 1.04, 1.04 | 2.53 | 0.04 | 0 | 0.10 |
| `high-loss` | 48 | 1.43, 1.52, 1.41 | 0.69 | 1.06 | 1.68 | 0.16 |
| | 12 | 1.09, 1.14, 1.10 | 2.54 | 0.04 | 0 | 0.17 |
| `long-loss` | 48 | 1.45, 1.46, 1.45 | 0.53 | 2.68 | 0 | 0.29 |
| | 12 | 1.12, 1.17, 1.11 | 2.58 | 0 | 0 | 0.31 |
| `--udp` without loss | 48 | 1.12, 1.10, 1.09 | 1.73 | 0.92 | 0.01 | 0.08 |

So the guess that the controller or the repairs lose that time was wrong. With 96 polling ranks, four relays at 2.2 s/GB and the emulator at 1.9 s/GB, only 12 to 23% of the machine is idle, and the relays wait for
ranks that send or read late. With 24 ranks the pacer is the only limit, at 98 to 99% of the capacity, and the rest is the tail.

### The tail

A lost frame record, request or repair costs a section another round trip or QUIC's probe timeout, and at 1% loss some section of the last round trip nearly always has one. On a connection with a recent loss, the
packets with those records now leave twice, unless they exceed 10 kB, as after an overflow. That adds the loss rate once more to the traffic, and no measurable processor time (2.11 and 2.27 s/GB, against 2.11 and 2.26).

| `high-loss` | No copies | Requests and repairs | And frame records, kept |
| --- | --- | --- | --- |
| 10 Gbps, 12 ranks, one run | 1.09, 1.14, 1.10 | 1.11, 1.11, 1.09 | |
| 10 Gbps, 48 ranks, one run | 1.43, 1.52, 1.41 | | 1.33, 1.37, 1.34 |
| 15 MB at 1 Gbps: the median excess over the floor in 20 exchanges, two alternating runs | 172 and 204 ms | | 111 and 153 ms |

The machine was overloaded in the last row, with 15 to 29% late packets, and the host withheld more of it from the first run of the second row. The simulator has no QUIC packets, so it cannot show this change.

### Probing at 150 ms

After the startup's overflow the capacity is 10 to 30% low, and steps that grow by 15% a round need 3 s to find the rest. Above a round trip of 100 ms they now grow by 52%, which is the same growth in a second as at 45 ms.
Simulated at 1 Gbps with eight seeds, the mean first exchange went from 1.21 to 1.17 with 0.1% loss, and the worst second exchange without loss from 1.31 to 1.08. The control p99 stayed at 354 and 119 ms.

### A healed cut

The simulated streams report a cut as packet loss, which counted as two overflows and took the capacity from 115 to 91 MB/s. An overflow now needs a recent echo. By itself that made a cut of 0.3 s worse, from 0.34 to 0.43 s
beyond the outage: retransmitted heartbeats showed a queue of 93 ms and no delivery, and the capacity fell to a fifth. So for two rounds after a silence of all peers, a delay lowers only the rate. With both rules, the worst of six seeds
adds 0.39 s instead of 0.52 to a cut of 1 s, and 0.26 instead of 0.34 to one of 0.3 s. On sockets the gain is not measurable: at 500 Mbps, four cuts of 1 s added 0.40 to 0.56 s before and 0.43 to 0.59 s after,
and four of 0.3 s added 0.42 to 0.49 and 0.38 to 0.48 s. Linux probably reports too few losses during a cut for an overflow. At 10 Gbps with 48 ranks, which the processors limit, one cut added 0.65 s before, and one 1.2 s with a prototype.

## The rows and their limits

Simulated figures are the worst exchange of three to eight seeds at 1 Gbps, with 8 + 8 ranks, MTU 1500 and loss-based TCP, and in parentheses one seed at 10 Gbps. Those on sockets are at 10 Gbps without BBR on an idle
machine, one run unless they are a range, with 48 ranks a site where marked ¹. Only the rows marked ² were measured after the changes above.

| Row | Target | Simulated | Sockets | Limit and profile | Attempts |
| --- | --- | --- | --- | --- | --- |
| 0.1% loss | 1.06 | 1.046 (1.037) | 1.05; 1.37 ¹ | With 48 ranks, the machine | |
| 1% loss | 1.15 | 1.08 (1.08) | 1.14; 1.52 ¹ | The same | |
| 150 ms and 0.1% | 1.15 | First 1.24, later 1.13 ² (1.12) | 1.17; 1.46 ¹ | The last repair and its acknowledgment take 0.086, and the first exchange overlaps the startup's overflow | Copies and quicker steps, kept. A loss estimate from four periods instead of eight: worst first exchange 1.40. [Four more](#measurements) |
| 0.1% without UDP; no window scaling | 1.3; 1.2 | 1.40, mean 1.19; 1.09 | 2.8 ¹; 3.0 ¹ | The emulator takes 7.6 to 8.3 s/GB with so many streams, or 19 cores at this rate, and the ranks fall behind | [More streams and QUIC](bulk-transport.md#measurements). The earlier loss estimate, and a return to the measured capacity: both 1.40 |
| A policer of each flow | 1.2 | First 2.04, later 1.40 | 1.50, 1.30, 1.18 ¹ | Its drops count as the link's overflow, so the rate stays at a third until the streams have doubled, and then needs 1.3 s to rise | With each doubling, steps of 3%: 2.49, 1.42. A return to the measured capacity: 2.04, 1.37. The earlier loss estimate: 1.88, 1.42 |
| After 17 s of idle | 1.03 | 1.02 (1.02) | 1.17 ¹, after 3 s | The machine: 1% late packets, and 0.14 to 0.29 s without a free stream | [Two](bulk-transport.md#wrong-guesses) |
| 1 MiB after idle | 1.1 | | 1.14 | 3 ms beyond the floor of 23, without any wait in the sender | [QUIC instead of slow start](bulk-transport.md#design) |
| Relays that have just started | 1.10 | 1.12 (1.14) | | [Six round trips of doubling](rate-controller-model.md#measured-limits) | [The packet train, and a higher gain](rate-controller-model.md#what-failed-and-wrong-guesses) |
| Other traffic takes a quarter | 1.10 | 1.02 | First 1.15, later 1.07 ¹; the others kept 2.5 Gbps | 0.28 s without a free stream, and the emulator at 4.1 s/GB | |
| One slow gateway; descheduled relays | 1.05; 1.1 | First 1.06, later 1.03; 1.05 | 1.09 at 400 Mbps ² | | |
| A relay's pause | 0.12 s | 0.18 s (0.19) | 0.62 s ¹ | Its queued and granted frames wait for the suspicion, 0.15 to 0.2 s, and its share of the link is idle until the feedback arrives | A suspicion after 33 ms instead of 100: 0.18, and with checks every 10 ms 0.14, at the risk of false ones. Grants for 20 ms instead of 40: 0.17 |
| A healed cut | 0.2 s | 0.39 s ² | 0.65 s ¹ | The probe takes 0.16 s, and the handshakes and the first heartbeat 0.17. Only connections that survive the cut could save those | The former capacity, kept. A QUIC stream dialed with the control connection: 0.33, but a silent peer then gets ten handshakes a second |
| A queue of 5 ms | | 1.31 (1.18) | 1.32 ¹ | [The feedback](#a-shallow-queue) | [Six](#a-shallow-queue) |

Simulated at 100 Gbps with 6 GB and three seeds ², a relay kill added at most 0.02 s, a silent gateway loss 0.12 s and a drain 0.003 s. The control p99 was 38 to 47 ms without a fault, and up to 277 ms with the gateway loss.
A loss of 1e-5 added up to 0.12 s, and 1e-3 added 0.07 s in one seed. With 30 GB out and 1 GB back, the worst seed of 1e-5 took 1.046.
