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
