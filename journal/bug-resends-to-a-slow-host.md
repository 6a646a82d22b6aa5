# A slow host received its payload several times

**Found by** the measurements of [a slow host](bug-collapse-of-a-slow-host.md), which received two to three times the bytes for its progress.

**Cause.** The resend timeout learns only from acknowledgments that precede it. So a receiver that always took over a second got each window again, and then four frames a second.

**Fix.** Each pair has an overload allowance, like that of a rank's connections: eight times the delay by which an acknowledgment has missed its timeout, up to `failure_timeout` ÷ 64. One pause raises it to 0.5 s at most, and it halves in 30 s.
It extends the timeout unless a relay has reported a disruption. Notices of drops, lost relays and restored routes cause resends as early as before.

A backoff by the count of timeouts was not built. It would slow the recovery from every real loss, whereas a late acknowledgment proves that a resend was needless.

**Measured** in the simulator, one run each. Two receivers run for 0.1 s in every 3 s, during 30 exchanges of 2 MB each way at 100 Mbps. It has not run on many machines.

| Pauses | Resent before | After | Mean exchange before | After |
| --- | --- | --- | --- | --- |
| 6 | 15.9 MB | 12.3 MB | 0.84 s | 0.84 s |
| 20 | 46.6 MB | 12.4 MB | 2.01 s | 2.07 s |

**Cost.** After repeated late acknowledgments, a loss that no relay reports takes up to 9.4 s longer for each attempt by default. A stall is a failure only after twice `failure_timeout`, so that causes no early one. A pair has about 50 more bytes.

**Test.** `resends_to_slow_ranks_stop`.
