# Posting on busy cores

**Problem.** The control p99 was 700 to 900 ms in `kilometer` and 470 to 570 in `small-fields`, and nearly all of it passed before the send: a rank
[took up to 1.2 s](where-the-time-goes.md) to post its 10,000 operations.

**Method.** Two scaled cases, each on 8 cores of a busy EPYC (Zen 4) virtual machine, with two versions at once. The hypervisor withheld up to 25% of the processors, so equal runs differ
by a factor of two. `perf record --switch-events` gives the time off the processor.

- *Fields:* `--case kilometer --rate 40Gbps --bytes 4GB --return-bytes 1.75GB --ranks 6 --pairs 25 --relays 1`
- *Small fields:* `--case small-fields --rate 2.5Gbps --bytes 750MB --ranks 12 --relays 1`

## The profile

In *fields*, the slowest posting threads ran for about a tenth of the phase. They were preempted for a third, and blocked for the rest, in hundreds of waits: the holder of the
engine's lock is often preempted itself. The [post queue](post-queue.md) hardly served, for three reasons. A send above 64 KiB bypassed it. Any preemption closed it. And it opened
only after 128 posts at 20 µs each, which direct posts on a busy core do not reach.

## Each change

| Change | Gain |
| --- | --- |
| Long sends are queued, and `MPI_Cancel` reads their sequence number later. A burst is measured by the program's time between its calls. The queue outlasts a pause of 20 ms without a timer, and the entry that ends the pause wakes the control thread. Not timed apart | *Fields*: all ranks posted after 0.50 instead of 1.36 s in the first exchange, and 90% after 22 instead of 127 ms later. p99 550 instead of 1,315 ms |
| The set of readable pages covers 8 GiB instead of 1. A miss costs one futex call instead of `process_vm_readv` | The check fell from about 35% to 20% of a first exchange's posting |
| In a run of noise, a long message gets one sample for compression instead of up to eight | Sampling was 10% of the posting thread. The gain is within the noise of the p99 |
| No copy of a send before its transmission, in a burst beyond 2,048 incomplete operations | *Small fields*: 152,000 page faults instead of 208,000 in the first exchange, and 27,000 instead of 38,000 later. Those copies and faults were a third of the control thread's samples |

| All together, two runs each | Before | After |
| --- | --- | --- |
| *Fields*: all ranks posted in the first exchange; in the second, s | 1.38, 0.64; 0.23, 0.13 | 0.17, 0.12; 0.21, 0.07 |
| … control p99, ms | 1,220, 610 | 281, 259 |
| *Small fields*: all ranks posted in the first exchange; in the second, s | 0.53, 0.38; 0.20, 0.19 | 0.32, 0.32; 0.15, 0.18 |
| … control p99, ms | 479, 277 | 612, 205 |

## Designs that were not kept

Both keep the library's threads off the cores while a burst is young. They are in "Try holding the posts or the demand of a young burst". The figures lack the last change above.

| Design | *Fields*: p99, ms | *Small fields* |
| --- | --- | --- |
| Neither | 245, 259, 145, 181 | 234 |
| The engine gets no post for 15 ms, or until the burst pauses | 160, 133, 169, 165 | 272 |
| It gets them, but announces no backlog for 25 ms | 111, 321 | 237 |

At full size, with all changes above, one run each on a 32-core EPYC (Zen 3) that ran nothing else:

| Design | Withheld by the hypervisor | `kilometer`: p99; all posted, first and later (ms) | `small-fields` |
| --- | --- | --- | --- |
| Neither | 28 to 30% | 528; 753, 140 | 392; 728, 356 |
| No post for 15 ms | 2 to 5% | 174; 166, 71 | 268; 598, 210 |
| No backlog for 25 ms | 0% | 96; 141, 69 | 228; 488, 135 |

The withheld time differs too much to rank them, and in the scaled case they differ by less than equal runs do. Both delay the link on a machine that has free cores, so neither was kept.
The second deserves a repetition beside an undisturbed run. There the p99 of the sends' lateness was 21 ms, so most of the delay was on the saturated path, whose median was 43 ms.

## The limit

A post still takes 1.3 µs of the program's thread, and 1.1 of the control thread. In a later exchange of *small fields*, the former is 13% `malloc`, 12% the touch of the buffer's pages, and
the rest mostly cache misses in the four or five objects of a request, none above 7%. A first exchange takes 2.5 times as long, for page faults and the check of each new page. The 375,000 operations of that case thus
keep 8 cores busy for 0.11 s, however the threads take turns, and a program that posts a control message after them cannot send it sooner. The targets of 35 and 40 ms need a fifth of that cost, which takes one slab
entry for a whole request in all three layers. That was not built. A rank of the target's job posts about 130 operations, not 10,000.

## The computation that a model loses

On that 32-core machine, `kilometer-lagged --ranks 4 --pairs 16 --bytes 62.5MB --return-bytes 27MB` lost 1.4 to 1.6%, with 4% withheld. The mean rank's computation took 31 ms longer than its processor time.
Switch events explain 11 ms of that: 3.6 by the delay line, 4.3 by relays, and 2.7 by ranks' threads, of which 0.8 were its own. The rest is probably withheld time and interrupts.

The share of the testbed is larger on fewer cores. `kilometer-lagged --ranks 2 --pairs 4 --bytes 31MB --return-bytes 14MB --compute 400ms` on 8 cores, with the switch events of each computing thread:

| Preempted by | Share of the preempted time |
| --- | --- |
| The emulator's delay line | 62% |
| Relays, the rest of the testbed, and other ranks' threads | 35% |
| The rank's own threads | 2% |

**Wrong guess:** that the scheduler puts Farlink's threads on the computing core. The delay line has a real-time priority, and preempted the computation although two cores were idle on average.
A deployment has neither it nor the relays on its compute nodes. A model that uses every core loses the processor time of the rank's threads instead, 35 to 39 ms for 22 MB on this busy machine. Of that, the passes over
the bytes were a third, wake-ups 14%, and the copies that complete sends early 13%, with their page faults.
On the 32-core machine with 0.5 s of computation, they took 30 ms a step, against the target's 24. They took 25 without the copies of non-blocking sends, and 27 without bulk threads, in one run each.
Neither was kept: a rank that waits needs the copies, and a busy one the threads. Copies only for a rank that waits were not built.

An idle rank's threads wake about 40 times a second in a run's first seconds, for 2.3 ms: the control thread 8 times, the local path's 16 and the sampler of waits 18. The sampler slows to once a second within seven minutes.

## The targets that are still missed

Single runs on that 32-core machine, with the changes above.

| Case | Result | Target | Measured limit and profile | Attempts |
| --- | --- | --- | --- | --- |
| `kilometer`: control p99 | 96 to 528 ms, above | 35 | [Above](#the-limit) | The changes and the two designs above |
| `small-fields`: control p99; exchange | 228 to 392 ms; 1.04 to 1.25 | 40; 1.04 | The same | The same, and [overtaking](overtaking.md) |
| `kilometer-lagged` | 1.4 to 1.6% | 0.6% | [Above](#the-computation-that-a-model-loses) | No copies; no bulk threads |
| `coupled`: control p99 | 94 ms with 32% withheld; earlier 36 to 40 | 30 | [Shared cores](control-latency.md) | [Several](control-latency.md), and [bulk streams for bursts](control-lane-bursts.md) |
| `480-ranks` | Not repeated; earlier 1.05 and 253 ms | 1.03; 50 | Open: no profile | |
| The Rust API, 480 + 480 ranks: control p99 | 49 ms | 40 | Open: no profile of the remainder | [The netlink filter](small-message-cost.md#the-control-p99-of-480--480-ranks) |
| `halo` | 1.11 to 1.14 | 1.03 | [A lone message takes 1.04](control-lane-bursts.md#halo-exchange) | [Earlier batches; bulk streams](control-lane-bursts.md#bursts-take-idle-bulk-streams) |
| `one-to-480` | 2.03 to 2.28 crossings | 1 | Open. The posts take 3 to 6 ms, and the simulator 25 ms in all | [Loans; bulk streams](control-lane-bursts.md#loans) |
| One message between all 480 × 480 pairs | 6.7 s | 1 s | Open. The simulator takes 0.84 s | [Loans and the window's growth](control-lane-bursts.md#all-pairs) |
| `message-rate` | 698,000 a second | 750,000 | [The receiver's four objects a request](post-queue.md#what-limits-them) | [Batching and rings](small-message-cost.md); [the queue and mimalloc](post-queue.md) |
| `broadcast-rate` | 227,000 a second | 300,000 | [A schedule and an executor for each call](post-queue.md#what-limits-them) | [Batching](small-message-cost.md); [`try_send`](post-queue.md) |
| Growth under incast | Not repeated; earlier 1.13 and 1.27 × | 1.2 × | [300 bytes for each message](overtaking.md) | [The envelope limit and smaller tables](overtaking.md) |
