# Rate control

**Problem.** Control messages cannot pass the bottleneck queue, so the relays must fill the link and keep that queue
empty, without being told the rate, on top of kernel TCP with its own control loop.

**Method.** `farlink bench` with a temporary trace of each relay's rate, delivery rate, queueing delay and grants at
every heartbeat. Unless marked otherwise, the figures come from a 32-core machine that also ran builds (load average 50
to 200), one run each. They show directions, not small differences. Times are multiples of the link floor.

| Step | Change | Before | After |
| --- | --- | --- | --- |
| 1 | First version: on any queue above 2 ms, drop to the measured delivery rate | | 48 + 48: 1.3–1.9; 480 + 480: 1.7–2.6 |
| 2 | A rank holds at most an equal part of the grants; the first reduction is at most 1.2% | 48 + 48 at 10 Gbps: 1.3–1.9 | At 2.5 Gbps: 1.03, but 1.12–1.14 in every exchange that contained a multiple of 10 s |
| 3 | Restart BBR every 2 s; batch control frames; use BBR on the control lane | At 2.5 Gbps: 1.03–1.14, 13–18 MB resent | 1.018–1.025, 1.4 MB resent |
| 4 | Drain any queue in proportion, and lower the base rate only for a standing one | 480 + 480: 1.16–1.20 | 1.035–1.047 |
| 5 | Resend timers are long until a relay reports a disruption | See `resend-timer.md` | |
| 6 | Subtract each relay's own timer lateness from the queueing delay | Not measured by itself | |
| 7 | Lower the rate by 1.5% a round while the mean queue exceeds 0.3 ms and the link stays 95% full | 480 + 480, nearly idle machine: 1.03–1.10, control p50 42 ms, p99 86 ms | 1.04–1.07, p50 37 ms, p99 88 ms |
| 8 | In the testbed only: real-time priority for each relay's control thread | The same | 1.03–1.14, p50 26 ms, p99 38–45 ms |

Step 7 gained little by itself, because most of the remaining delay was the control thread's wait for a core.
Steps 2 and 3 each combine changes that were not timed separately.

## What the traces showed

- **Grants, not the link, were the first limit.** The relay's queue was empty while 12 MB of grants were outstanding.
  Half of all grants went to the rank with the largest backlog, so its one thread set the rate.
- **BBR's ProbeRTT.** Exactly 10 s after the relays connected, half of the streams stopped being writable, chunks
  waited in them for 200 ms, and the burst afterwards looked like other users' traffic. Switching a socket to Reno and
  back restarts BBR with its current window, so it stays in its startup phase, where it neither probes the round trip
  nor lowers its rate. The relay's pacer is then the only controller.
- **Most queues are real, and still not congestion.** When a relay thread is descheduled for 10 ms, the link idles and
  then gets a burst. Cutting the rate for each of these ratcheted the estimate from 1,240 MB/s down to 1,030. The
  remedy is CoDel's test: only a queue that never empties says that the rate is too high.

## Wrong guesses

- *The delivery rate at the first sign of a queue is the capacity.* It is averaged over a period that began earlier,
  and jitter makes it wrong by 5% either way. It is reliable only once the queue has stood for two rounds.
- *Real-time priority makes the emulated relays more like separate machines.* They starved the ranks that they woke on
  their own cores: on a machine that ran nothing else, the ranks' send lateness rose from 6 ms to 99 ms, and exchanges
  took 1.5–1.6.
- *Separate cores for the network and the ranks would remove the noise.* With 16 cores each, on that same machine, the
  relays and the emulator were short of processors: 1.43–1.88, against 1.26–1.33 without the division.

## Warm-up

Doubling from 10 Mbps to 10 Gbps takes about a second, and overshoots the queue once. Padding moves both ahead of the
first exchange, if the relays start a few seconds before it. When 960 processes started on the same cores during the
warm-up, it ended far too low, and the first exchange took 1.7–2.6 times the floor. The benchmark now starts its ranks
4 s after its relays. That avoids the artifact of the shared machine; a cold start is still slow.

A startup gain of 2.1 overflowed a 45 ms queue by 600–700 packets at 400 Mbps and dropped heartbeats; 1.6 usually
overflows it by none, and takes about 0.5 s longer.
