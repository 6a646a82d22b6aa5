# Bursts on the control lane

Figures are simulated at 10 Gbps and 45 ms, unless they say otherwise. [Overtaking](overtaking.md) covers floods of one pair.

## Long frames take one connection

**Problem.** With overtaking, the control p99 beside small fields was still 62 ms. Every slow sample left in the first 90 ms of the exchange, half of them on pairs without bulk data. Each rank's first 32 KiB
of fields are inline, and their four copies filled the congestion windows of all control connections.

| Option | Decision |
| --- | --- |
| A smaller inline burst | Rejected. To fit the windows, a rank of 480 would get 0.5 KiB, so control messages of 1 KiB would wait for grants |
| Move the payload to the bulk lane when the frame is built, if a backlog has formed behind it | Rejected. That works only in the simulator, where a rank posts everything at one instant |
| **A first attempt above 1 KiB takes only a peer's last control connection** | Chosen: 28.5 ms. It still has a copy through the second relay |

## Loans

**Problem.** One rank of 480 needed 393 ms to send 64 bytes to each rank of the other site. Its share is eight frames, because it cannot know that the other 479 are idle. A share of 480 frames would put 230,400 into
the relays when they are not. A window that persists between bursts would not help the first one.

**Fix.** The relay knows. A rank whose pairs wait asks one relay for turns, which costs a round trip of the LAN. The relay has a token bucket of its 2,048 frames in 50 ms, and every control frame takes a token. The burst takes **25 ms**.
A second burst to the same peers before their acknowledgments waits for those.

## All pairs

One message between all 480 × 480 pairs. Any drop at a relay costs a resend timeout of 1.1 s, which decides the time.

| Variant | Time, s | Dropped frames |
| --- | --- | --- |
| Before | 1.52 | 2,907 |
| Loans beside the shares, and a window of at most five shares | 1.17 | 10,606 |
| Loans only of unused shares; a larger window grows only without a queue | 1.69 | 8,439 |
| **Loans only of unused shares; growth ends once a round trip carries three shares** | 0.84 | 0 |

**Wrong guesses.** Loans that only doubled the load looked harmless, but met the control connections in slow start. A limit on the window's size let the peers of a paused node block all others. Delay is no signal here: the
acknowledgments of all ranks arrive together, so the burst that overflows a relay follows a round trip without a queue.

## Halo exchange

The target of 1.03 one-way delays, 23.2 ms, is **not met**. Medians of 20 exchanges on real processes, on 8 pinned cores of a busy machine:

| Exchange | Time, ms |
| --- | --- |
| Plain Open MPI, 4 KiB between 3 × 3 pairs | 23.2 |
| One pair: 64 bytes; 4 KiB | 23.5; 23.7 |
| 3 × 3 pairs: 64 bytes; 4 KiB | 24.7; 25.0 to 25.3 |
| … with a relay's batch that waits only as long as its burst has lasted ("Flush a short burst of control frames sooner") | 24.7; 25.4 |
| 12 + 12 ranks and 36 pairs on 12 cores, means: 64 bytes; 4 KiB; 8.25 KiB, which takes the bulk lane | 26.2; 27.6; 28.3 |

No window or budget binds: the messages are inline and leave at once, and their length matters little. A lone message already exceeds the target, and the rest grows with the number of pairs. That points to the
wake-ups and writes of each frame's four copies and its acknowledgment, but no profile confirms it. Neither earlier batches nor the bulk lane helped.

## Bursts take idle bulk streams

**Problem.** A trace of system calls showed most of a halo's frames waiting 0.75 ms for a batch, and then leaving the gateway over 2 ms, at the pace that BBR had learned from heartbeats. At an MTU of 1,500 the burst
also exceeded the congestion window. The figures above hid that, because they are of jumbo frames and BBR. Messages of 8.3 KiB, which take the bulk lane, needed 28 ms under the same conditions.

**Fix** (`control_spill.rs`). Beyond 6 KiB a round trip toward one peer, first attempts take that peer's bulk streams while those are idle, and a batch that fills a packet does not wait.
The relay decides, because a rank cannot know that the others are idle, and its grant would cost a round trip of the LAN.

| `halo` on real processes, ms | Before: first four exchanges; later | After |
| --- | --- | --- |
| Defaults, 16 cores | 31; 25.6 to 27.4 | 24.3 to 25.9 |
| MTU 1,500, 8 cores | 40 to 116; 28 to 29 | 25.7 to 27.0 |
| … without BBR | 116 to 162; 68 to 114 | 26.2 to 29.6 |

These runs moved acknowledgments too, which now stay: nothing waits for them. A lossy link moves nothing, because its frames need their copies. With 1% loss, 19.6 of 2,000 simulated
messages took over 45 ms with the streams and 17.6 without (means of 16 seeds, which range from 0 to 58), and a test of that failed. At half size on 16 cores, the control p99 of `coupled` was 25.9 ms instead of 29.7, in one run each. Over 12 seeds, the simulated
`100gbps-rare-loss` took 672 ms on average instead of 653, with a standard deviation of 55. The target of 23.2 ms is still not met. In the trace, the emulator delivered the first packet after 22.8 ms, and the last hop added 0.3.
