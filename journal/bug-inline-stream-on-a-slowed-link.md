# A stream of inline payloads kept overflowing a link that had slowed

**Found by** an independent, model-run test of the message path, as the last case of [the inline backlog](bug-inline-backlog.md).

**Symptom.** One pair streams 9.3 Mbps in messages of 129 B to 8 KiB, and the link slows from 200 to 15 Mbps. The stream overflowed it for over 35 s.

**Cause.** The inline budget is a twentieth of the estimated capacity, and only a backlog of bulk frames lowers that estimate. So every payload stayed inline, with its redundant copy.

**Fix.** `CongestionMeter` watches periods of 250 ms. If every heartbeat of one had a queue of over 10 ms, while the control lane sent more than the bulk lane, the relay reports the rate that it has sent
as a limit of the capacity. Only the inline budget uses it. It doubles every 10 s, and rises at once to what the bulk lane delivers.

Resent megabytes of a stream of 47 MB in 40 s, simulated, for six seeds:

| Case | Before | After |
| --- | --- | --- |
| One pair, MTU 1,500 | 0.2 to 1.4 | 0.0 |
| 64 pairs, MTU 9,000 | 0.1 to 9.4 | 0.0 to 0.1 |
| One pair, MTU 9,000 | 3.6 to 15.2 | 0.2 to 15.4 |
| One pair, MTU 9,000, slowed to 11 Mbps | 8.1 to 20.2 | 2.3 to 22.2 |

The case was not run again on real processes.

**Still open.** The last two rows. Their queue holds fewer than ten packets, and a stream that is never inline resends 0 to 16 MB there too, also before this change.
From the code: its bursts leave at the former rate, and without a backlog no queue lowers the estimate. That was the wrong guess: that the copies were the only cause.

**Rejected, by reasoning.** Lowering the estimate itself, or repeating the warm-up. A foreign queue or a busy host would then shrink every control window, or start seconds of padding.
A wrong limit only moves payloads to the bulk lane.

**Undone once,** together with a change of the [forwarder](bug-black-hole-before-a-cut.md), because two tests of the simulator failed. That change alone caused both failures.

**Tests.** `inline_stream_does_not_keep_overflowing_a_link_that_has_slowed`, and for the remainder `known_issue_light_stream_keeps_overflowing_the_short_queue_of_a_slowed_link`.
