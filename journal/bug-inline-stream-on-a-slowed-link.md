# A stream of inline payloads keeps overflowing a link that has slowed

**Found by** an independent, model-run test of the message path, as the last case of [the inline backlog](bug-inline-backlog.md).

**Symptom.** One pair streams 9.3 Mbps in messages of 129 B to 8 KiB, and the link slows from 200 to 15 Mbps. The stream overflowed it for over 35 s.

**Cause.** The inline budget is a twentieth of the estimated capacity, and only a backlog of bulk frames lowers that estimate. So every payload stayed inline, with its redundant copy.

**Attempt,** in commit 0532b35f, "Limit inline payloads on a link that has slowed". `CongestionMeter` watches periods of 250 ms. If every heartbeat of one had a queue of over 10 ms, while the control lane sent more than the bulk lane, the relay reports the rate that it has sent
as a limit of the capacity. Only the inline budget uses it. It doubles every 10 s, and rises at once to what the bulk lane delivers.

Resent megabytes of a stream of 47 MB in 40 s, simulated, for six seeds:

| Case | Before | After |
| --- | --- | --- |
| One pair, MTU 1,500 | 0.2 to 1.4 | 0.0 |
| 64 pairs, MTU 9,000 | 0.1 to 9.4 | 0.0 to 0.1 |
| One pair, MTU 9,000 | 3.6 to 15.2 | 0.2 to 15.4 |
| One pair, MTU 9,000, slowed to 11 Mbps | 8.1 to 20.2 | 2.3 to 22.2 |

On real processes, in an independent, model-run test, the p99 of such a stream fell from 1,155 to 29 ms, and with a longer queue from 305 to 30 ms.

**What it did not fix.** The last two rows. Their queue holds fewer than ten packets, and a stream that is never inline resends 0 to 16 MB there too, also before this change.
From the code: its bursts leave at the former rate, and without a backlog no queue lowers the estimate. That was the wrong guess: that the copies were the only cause.

**Rejected, by reasoning.** Lowering the estimate itself, or repeating the warm-up. A foreign queue or a busy host would then shrink every control window, or start seconds of padding.
The assumption that a wrong limit is harmless was false: payloads that move to the bulk lane lose their redundant copy.

**Undone twice.** The first time, two tests of the simulator failed because of a change of the [forwarder](bug-black-hole-before-a-cut.md) alone.
The second time, the same independent test found a regression. Two pairs send 2,000 bytes every 10 ms over an otherwise idle link of 200 Mbps. After 1 s with a longer delay or queue, the link loses 1% of its packets.

| Fault of 1 s; p90 and p99 afterward, in ms | Without the change | With it |
| --- | --- | --- |
| The delay is 17 ms longer | 44, 70 | 224, 371 |
| Other traffic fills the queue | 64, 102 | 146, 353 |
| The longer delay, in a run of 50 s on a quieter machine | 25, 43 | 121, 346, still after 42 s |
| None | 44, 122 | 48, 86 |

From the code: the meter takes any queue for its own once the control lane sends 100 kB/s, and limits the capacity to the rate that it has sent, however small a part of the link that is.
The budget is a twentieth of that limit, which needs 136 s to grow from 100 kB/s to 10 Gbps. A brief foreign queue is more common than a link that slows to the rate of a stream, and there was no time to test a correction independently.

**Open.** Untested suggestions: end the limit once the queue has gone, or require that the control lane delivers less than it sends.
A new attempt needs a test that a foreign queue leaves payloads inline, and its regression test needs all seven seeds of the first test below.

**Tests.** `known_issue_inline_stream_keeps_overflowing_a_link_that_has_slowed` and `known_issue_light_stream_keeps_overflowing_the_short_queue_of_a_slowed_link`.
