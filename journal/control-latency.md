# The tail of control latency

**Problem.** The target is a p99 of 28 ms, of which 22.5 are propagation. At 480 + 480 ranks it was 35 to 43 ms, and with
366,000 small fields 273 to 375 ms.

**Method.** The time of every slow sample, beside a trace of each relay's rate. Commit `4ef8789` has an environment
variable for each attempt, and the next commit removes them. *Slow machine* is an idle 32-core virtual machine whose
processors limit the full size to 1.1 times the floor or more. *Shared machine* is faster, but other work disturbed it.

## Full size

The slow samples have three sources.

1. **A burst every 500 ms, of 60 to 120 ms.** Join made all ranks send a heartbeat at one time, and they kept that phase.
2. **The first 50 ms of an exchange**, 2% of the samples, with a median of 29 to 35 ms: 960 processes wake on 32 cores.
3. **Queues of 3 to 8 ms at the bottleneck.** A relay thread waits for a core, bytes collect in its sockets, and they leave
   together. With the link 98% full, such a queue takes 200 ms to drain.

Slow machine, three exchanges a run, the variants alternately. The host was busy during the first round.

| Variant | Control p99 (ms) | Exchanges 2 and 3 ÷ floor | Decision |
| --- | --- | --- | --- |
| None | 46, 44, 43 | 1.29, 1.15, 1.12 | |
| A heartbeat phase for each rank (`PHASE`); the rows below include it | 36, 46, 45 | 1.35, 1.11, 1.13 | Kept: the periodic bursts are gone, though the other sources hide that here |
| A time slice of 0.3 ms for control threads, through `sched_setattr` (`SLICE`) | 36, 34, 37 | 1.30, 1.15, 1.15 | Removed: it costs 1 to 4% of the exchange time |
| Charge the pacer when a thread takes the frame, so a late thread sends no burst (`PULL`) | 36, 34, 33 | 1.24, 1.17, 1.20 | Removed: the link idles instead, 6% in the undisturbed rounds |
| Slower probing, and recovery that stops at the known capacity (`GROW`, `PLAT`, with `MOD`) | 34, 35, 37 | 1.19, 1.14, 1.14 | Kept in a revised form, without `MOD` |

On the shared machine the kept changes together took the p99 of exchanges 2 and 3 from 41 and 40 ms to 34 and 33, and
their times from 1.04 and 1.05 to 1.03 and 1.04 (one run each).

On that machine when idle, three runs gave 29.3 to 30.2 ms, against 37 and 39 in earlier runs. With 0.1% loss at MTU 1500
and 48 + 48 ranks, the p99 fell from 38 to 29.8 ms.

**The limit.** The median is 24.8 ms, and sources 2 and 3 both come from 960 ranks that share 32 cores with the relays. With
48 + 48 ranks the p99 is 27 to 28.4 ms.

**Through MPI** the p99 is 34 to 45 ms. The C program's 96 ranks poll every 0.25 ms on the relays' cores, and each
`MPI_Test` drove the native library, which then yields the processor. Attempts with `--shape zipf`, on a host whose noise
gave the Rust API 38 to 54 ms at the same time:

| Attempt | Control p50 (ms) | p99 | Decision |
| --- | --- | --- | --- |
| None | 26.1, 26.2 | 52, 64 | |
| Drive the native library at most every 0.05 ms | 26.1, 26.2 | 50, 54 | Removed: no gain |
| … every 1 ms | 26.3, 26.8 | 56, 68 | |
| … every 20 ms | 26.1, 25.9 | 50, 52 | |
| 8 + 8 ranks instead of 48 + 48, to find the cost of sharing cores | 25.1 | 51 | The median's excess over Rust's 24.7 is mostly that |

## Small fields

| Attempt | Control p99 (ms) | Decision |
| --- | --- | --- |
| Do not copy a small send behind a backlog of 1 MiB (`COPY`) | Slow machine: 647 to 205, and send lateness 177 to 30 | Kept |
| Limit a rank's burst of inline payloads to 32 KiB instead of a second of its rate | Simulated, 1.5 GB: 937 to 146 | Kept |
| No inline payload above 128 bytes | Simulated, 1.5 GB: 102 | Rejected: every message of 1 KiB would wait for bulk data |

Together they took the idle machine's p99 from 273 to 173 ms.

Through MPI, a Test that succeeds no longer drives the native library. In three alternating runs, exchanges 2 and 3 took
1.09, 1.09 and 1.11 times the floor instead of 1.14, 1.13 and 1.14, and the control p99 of their last 0.45 s fell from 74–115 ms
to 43–48. The p99 of the whole exchange stayed near 300 ms: the ranks post 1.5 million operations on 32 cores before they test any.

**Wrong guess.** The tail looked like the ranks' processor time, but the simulator, which has none, showed it too: 6 MB of
inline payloads, each with up to four copies, met control connections with small congestion windows.

**The limit.** A message matches after all earlier messages of its pair, so the first control message of a pair carries
the envelopes of every small field that is still queued: several MB in all. The tail ends with that, after 300 ms.
Matching each tag by itself would remove it, and was not built.

## A hop on an idle link

`cargo run --release -p farlink-runtime --example pair_benchmark -- relay` sends 8 bytes back and forth through two relays on
loopback. One way took 243 µs back to back, and 500 to 600 µs after a pause of 5 ms (medians, shared machine).

Timestamps around the relay's system calls give its own part: **14 µs** from the call of `recv` to the call of `send`, and
49 µs until `send` returns, with the delivery on loopback. The rest is the wake-up of an idle virtual processor: a thread
that only calls `read` and `write` added 153 µs for each hop after the same pause.

A reply used to wait for the next batch, up to 750 µs, behind the receipt that preceded it. An idle lane now saves up three
batches. That has no effect on loopback, where the interval is short anyway, and was not timed on a long link.
