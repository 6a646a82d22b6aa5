# Control messages that wait for processors

**Problem.** The control p99 of MPI programs on one machine was 106 to 1,091 ms, against 22.5 ms of propagation and about 32 in the simulator.

**Method.** Temporary code marked each control message's payload, and recorded its time and thread at each read, each acquisition of an engine's lock, each write, and the program's calls.
`perf record` of `sched_switch` and `sched_waking` divides each step into running, waiting in the run queue, and sleeping. Three cases were scaled to 12 cores of a busy EPYC (Zen 5) virtual machine,
each with `--control-messages 750`. Builds ran beside them, so equal runs differ by a factor of two or more.

- *Ranks:* `--case 480-ranks --ranks 180 --rate 3.75Gbps --bytes 1125MB --pairs 150`
- *Small fields:* `--case small-fields --ranks 18 --rate 3.75Gbps --bytes 1125MB --pairs 150`
- *Fields:* `--case kilometer --rate 40Gbps --bytes 8GB --return-bytes 3.5GB --ranks 9 --pairs 60 --relays 2 --idle 500ms`

## The slowest 1%, before any change

Mean milliseconds in one run of each case: the first exchange; the later ones. The parentheses have the part in the run queue, which was not recorded for *small fields*.

| Step | *Ranks* | *Small fields* | *Fields* |
| --- | --- | --- | --- |
| From the scheduled time to `MPI_Isend` | 0.8 (0.7); 0.8 (0.7) | **305; 193** | **65 (38); 22 (3)** |
| The post queue and the engine's lock, until the write | 0.3; 0.6 | 0.5; 3.8 | 3.3 (2.4); 7.6 (3.3) |
| The socket, until the source relay reads | **15 (11)**; 8.6 (7.1) | 1.6; 3.9 | 1.3; 1.8 |
| That relay's lock, queue and write | 2.6 (1.8); 3.0 (2.4) | 1.0; 2.5 | 0.9; 1.7 |
| The emulator, with 22.5 of propagation, until the destination relay reads | 31; 33 | 26; 29 | 24; 25 |
| That relay's lock, queue and write | **23 (16); 10 (7.8)** | 1.5; 3.6 | 0.6; 1.1 |
| The socket, until the rank reads, and its lock | **16** (1.6); 2.7 | 0.8; 4.7 | 3.7 (2.8); 7.3 (4.3) |
| Until the program's probe finds the message | 2.3; 3.2 | **96; 37** | **28 (15)**; 7.7 (1.3) |
| Its receive | 0.2; 0.4 | 0.4; 0.3 | 0.2; 0.2 |
| The p99 of the whole path | 82; 60 | 366; 234 | 105; 57 |

No case had a forwarder. In 14 of the 16 ms before a rank's read, that rank's thread slept: the relay had presumably lost its core within its write.

**With many ranks, the relays' control threads wait.** The cores were 98% busy: 4.1 for the polling programs, 2.9 for the ranks' control threads, 2.0 for the relays, 1.4 for the emulator,
0.45 for the local path's monitors and 0.3 for the samplers of waits. Each control thread of a relay needed 0.19 of a core, and got about 0.22 as one of 4.5 runnable threads. With any more load it falls behind
for good: beside builds at the same weight, the median was 0.2 to 9 s. The profile of a rank's control thread is flat, at 150 µs for each wake-up, and suggests cold caches.

**With many fields, the programs are still posting.** In the first 100 ms they had 4 to 6 of the 12 cores. In *fields*, a late sender also slept for 9 to 16 ms on locks.

## Each change

Each cell has the p99 of the first exchange and of the later ones, in ms.

| Change | Without | With | Cost |
| --- | --- | --- | --- |
| **LAN threads.** Beyond 32 control connections on the LAN, a relay divides the others among up to four more threads. *Ranks* | 126, 139; 84, 51; 53, 45 | 43, 37; 48, 43; 38, 51 | 1.31 instead of 1.16 s/GB in the relays, for the wake-ups |
| **Fewer samples.** The sampler of [waits](waits.md) multiplies its 50 ms by the ranks for each processor, up to 1 s. *Ranks*: the ranks' processor time, s/GB | 3.08; 3.03 | 2.70; 2.78 | On such hosts, a short run needs a larger difference before a late rank is named |
| **Yields.** After 512 queued posts, the rank's threads yield after each access to the engine, for at most 250 ms. *Small fields* | 296, 105; 387, 119 | 224, 88; 231, 91 | None measured: 1.04 times the floor either way |
| … *Fields* | 132, 59 | 137, 48 | |

The first pair of runs of the LAN threads moved every connection, and those of the yields had neither limit. The yields go through the runtime, so they apply to every language; only C was timed.
A gateway with cores of its own gains nothing from the LAN threads until one thread is full. It pays for them only beyond 32 connections, and forwarders of 120 nodes on 30 relays stay below that.

**The sampler's first version was wrong.** It only slept longer. The relays calculate the sampling error from the interval, and would have named ranks as late by chance, so the ranks now report it.

## At full size

The three changes together, alternately with the commit before them, on a 32-core virtual machine that ran nothing else: `--case NAME --exchanges 2 --seed 3`. Its host still withheld time.

| Three runs each | Before | After |
| --- | --- | --- |
| `480-ranks`: control p99, ms | 76, 50, 49 | 46, 44, 43 |
| … the median | 26.1, 26.9, 26.1 | 28.0, 28.3, 26.5 |
| … the second exchange ÷ floor | 1.016, 1.016, 1.015 | 1.021, 1.083, 1.021 |
| … the relays' s/GB | 1.14 | 1.37 to 1.40 |
| `small-fields`: control p99, ms | 766, 490, 325 | 181, 213, 192 |
| … the median | 126, 134, 37 | 29, 31, 32 |
| … both exchanges ÷ floor; the second | 1.30, 1.33, 1.12; 1.13, 1.39, 1.09 | 1.20, 1.17, 1.21; 1.17, 1.15, 1.14 |
| … the relays' s/GB | 1.30 to 1.37 | 1.60 to 1.63 |
| `message-rate`: seconds | 0.97, 1.03, 0.84 | 0.87, 0.97, 0.79 |
| The processors' wait for the host during all three cases, s | 9, 37, 1 | 35, 19, 16 |

The relays pay a fifth more. The least disturbed run was an old one, and had the best exchanges, so a cost of 0.5% in `480-ranks` and of up to 8% in `small-fields` is possible, and was not told apart from the host's noise.
`kilometer` was not timed at full size.

## What lost

| Attempt | Result | Decision |
| --- | --- | --- |
| A nice value of 5 for all bulk threads | *Fields*: 57, 45 instead of 102, 177, at 1.54 instead of 1.28 times the floor | The exchange comes first, and a thread cannot lower the value again |
| … only for the relays' | 89, 44 instead of 120, 74, at 1.79 instead of 1.60 | The same. Equal runs took 1.28 to 1.65, so both are uncertain |
| Slices of 0.1 or 0.2 ms for control threads (`sched_setattr`) | *Fields*: 82, 60 and 102, 108. *Ranks* with LAN threads: 48, 37 | Within the noise. A slice changes the order, not the share |
| `SCHED_BATCH`, or slices of 10 ms, for bulk threads | *Fields*: 141, 55 and 141, 77 | Within the noise |
| Writes by the relay's control thread itself, without waking a LAN thread | *Ranks*: 42, 39 | No gain |
| Two LAN threads | *Ranks*: 41, 44, at the same cost | Four leave more room |
| At most one yield in 0.3 ms | *Small fields*: 294, 111; 232, 87 | Less certain |
| A prefetch of the send buffer at the start of `MPI_Isend` | *Small fields*: 317, 115; 245, 100 | No gain |
| `rt_sigprocmask` instead of a futex call, to check that a buffer is readable | 440 ns for each new page with either | The page walk and the system call are the cost |
| Tasks for the copies of deferred small messages ("Copy deferred small messages outside the engine's lock") | *Fields*, later exchanges: 59, 65, 100 instead of 214, 84, 48, 73 | Within the noise, and removed |

The last one has a real cause. In *fields*, one read of acknowledgments made a sender copy megabytes of deferred messages under its lock, for up to 23 ms of processor time and 87 ms in all, mostly in page faults.
The receives were probably posted by then: a message is also deferred while an earlier envelope is still on another stream. Postponing those copies would remove the work instead of moving it, and was not built.

## What stands in the way

- **Posting.** The programs of *small fields* take about 0.7 s of processor time to post in a later exchange, and 1.3 s in the first: 60 and 110 ms even with all 12 cores. In the first, a quarter is the check of each new page and a quarter
  page faults. Later the largest parts are `malloc` (15%), the touch of the buffer (12%) and the table of handles (8%). [One object for a request](posting-on-busy-cores.md#the-limit) remains the way to 45 ms.
- **Saturated cores.** In *fields*, about three threads wait for each core, and a control message needs six wake-ups. Only a lower weight for the bulk threads shortened that, at the exchange's expense.
