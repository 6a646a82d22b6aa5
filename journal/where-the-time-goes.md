# Where the time goes

## On one machine, before choosing what to speed up

`farlink bench --case kilometer --exchanges 3` has the main job's full data: 30 GB out and 13 GB back in 256,000 messages, at 100 Gbps and 45 ms.
One machine holds only 24 + 24 MPI ranks with that data, and 4 + 4 relays. This one is a 32-core EPYC (Zen 4) virtual machine, at commit `be13269d`.

**The limit is 2.45 s**: 30 GB with packet headers at 100 Gbps, plus 22.5 ms. The processors alone would need 1.2 s: 43 GB at the roofline's 0.72 s/GB for
two ranks and two relays, plus 0.19 for the delay line, on 32 cores.

The table has the slowest later exchange of three runs. The first run had no timestamps of phases yet. A rank stands for a machine.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Time (s), and ÷ the limit | 5.30, 2.2 | 15.65, 6.4 | 9.92, 4.1 |
| Posted: 50%, 90%, all ranks (s) | | 0.67, 0.85, 0.88 | 0.59, 0.78, 1.19 |
| Completed: 50%, 90%, all (s) | | 13.62, 15.60, 15.65 | 7.95, 9.80, 9.92 |
| Control message: median, p99 (ms) | 37, 727 | 179, 1,973 | 171, 1,602 |
| Processors until the 90%: user, kernel, disk, idle, withheld by the hypervisor (%) | | 12, 28, 0, 10, 50 | 17, 35, 0, 10, 38 |
| Processor time of all stages (s/GB) | 3.10 | 4.50 | 3.71 |
| The last rank's payload ÷ the mean | | 1.4 | 1.5 |

The machine was busy, and the long tail is about 1%. So the work is to spend less on each byte, two thirds of it in the kernel, and not to coordinate differently.
The control p99 is as long as the phase of posting, so that phase must become shorter.

## On one machine, after the changes

The same case and limit, on a 32-core EPYC (Zen 3) that ran nothing else. It is not the machine above, so *before* is one run of `kilometer-faults` on this kind, at commit `6c76e3f8`,
which already had some of the changes. The others are [three runs](final-measurements.md) at `76d0ae7f`. Each column is the slowest later exchange; the control latency and the processor time cover more exchanges.

| | Before | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- | --- |
| Time (s), and ÷ the limit | 7.23, 3.0 | 7.79, 3.2 | 6.19, 2.5 | 5.68, 2.3 |
| Posted: 50%, 90%, all ranks (s) | 0.17, 0.32, 0.58 | 0.03, 0.11, 0.19 | 0.03, 0.05, 0.10 | 0.03, 0.05, 0.21 |
| Completed: 50%, 90%, all (s) | 5.84, 6.95, 7.23 | 6.65, 7.75, 7.79 | 5.24, 6.05, 6.19 | 4.75, 5.54, 5.68 |
| Control message: median, p99 (ms) | 53, 601 | 50, 151 | 40, 109 | 40, 112 |
| Processors until the 90%: user, kernel, disk, idle, withheld (%) | 41, 52, 0, 7, 0 | 26, 43, 0, 13, 17 | 35, 50, 0, 10, 5 | 38, 55, 0, 7, 0 |
| Processor time of all stages (s/GB) | 4.28 | 3.92 | 3.70 | 3.57 |
| The last rank's payload ÷ the mean | 2.0 | 2.0 | 2.0 | 2.0 |

The long tail is at most 2.5%, and the last rank has twice the mean work. No run came within twice the limit.

**The machine's processors stand in the way.** In run 3 they were 93% busy, three fifths of that in the kernel. Each GB took 1.09 s at the sender, 1.00 at the receiver, 1.07 at its two relays
and 0.41 in the delay line, so 43 GB keep 32 cores busy for 4.8 s. Twice the limit, at the same share of busy time, needs 3.1 s/GB. [The cost of each byte](cost-of-each-byte.md) has the profile and the attempts.

## At full size, on 244 machines

**1,920 + 15,360 MPI processes** ran `exchange.c`: 30 GB out and 13 GB back in 264,204 messages, and 4,000 control messages, at 45 ms. Every byte was verified.
The ranks and the data have the target's size, and the machines do not: 60 + 120 compute machines and 32 + 32 gateways, each with 4 cores, and **49 Gbps instead of 100**.
[The method](target-size.md#the-method-with-mpi) has the details. The code is commit `312301ad` with the first form of "Give busy source relays half of the idle ones' windows".

**The limit is 4.9 s**: 30 GB at the rate of bare TCP along the same three hops, plus 22.5 ms. That rate was 49.4 and 49.0 Gbps just before the two runs, with the return traffic beside it.
It omits TCP's first two seconds, and has no tail. At 100 Gbps the limit would be 2.45 s.

Times are in seconds. A triple says when 50%, 90% and all of the 180 compute machines had finished, each with its last rank.

| | Run 1 | Run 2 |
| --- | --- | --- |
| Join, from the launch to the return of `MPI_Init` | 48.7, 49.0, 49.6 | 18.1, 18.3, 18.8 |
| … of which the launch and MPICH's exchange of addresses | 7.9 | 7.1 |
| `MPI_Comm_dup` of the world, from the last join | 4.9, 5.1, 5.8 | 5.1, 5.3, 5.7 |
| Finalize, from the first call | 7.1, 8.9, and one rank ended by the harness at 9.8 | 9.5, 9.6, 11.5 |

| Run, exchange | Time, and ÷ the limit | Posted | Completed | Control: median, p99 (ms) | The last ones |
| --- | --- | --- | --- | --- | --- |
| 1, 1 | 14.66, 3.0 | 0.02, 0.04, 0.26 | 6.20, 9.55, 14.66 | 57, 355 | A machine with 43% withheld, and a gateway with 42% |
| 1, 2 | 10.21, 2.1 | 0.01, 0.01, 0.09 | 5.84, 7.52, 10.21 | 55, 293 | Ranks with 210 MB; the tail's two busiest gateways had 24% and 39% withheld |
| 1, 3 | 8.37, 1.7 | 0.01, 0.01, 0.08 | 5.59, 7.05, 8.37 | 54, 220 | A rank with 201 MB, on a machine with 59% withheld |
| 2, 1 | 13.64, 2.8 | 0.02, 0.04, 5.07 | 5.63, 7.59, 13.64 | 52, 444 | A rank with 236 MB, on a machine with 42% withheld, which also posted last |
| 2, 2 | 8.22, 1.7 | 0.01, 0.02, 0.14 | 5.13, 6.78, 8.22 | 50, 261 | A rank with 305 MB, on a machine with 33% withheld |
| 2, 3 | 13.48, 2.8 | 0.01, 0.02, 0.08 | 5.60, 10.16, 13.48 | 52, 300 | The machine of exchange 1, with 62% withheld, and another with 68% |

The mean rank with bulk data sends and receives 17 MB. *Withheld* is the time that the hypervisor took from a machine's processors.

| Processors until the 90% (%), range of the six exchanges | Computing | Kernel, with sending | Disk | Waiting | Withheld |
| --- | --- | --- | --- | --- | --- |
| Compute machines | 5–10 | 14–19 | 0 | 63–69 | 7–12 |
| Gateways | 7–9 | 29–38 | 0 | 42–56 | 7–15 |
| Gateways under bare TCP | 4 | 40–41 | 0 | 40–42 | 13–16 |

These are the sums of `/proc/stat`, sampled five times a second. In a `perf` profile of six gateways in exchange 2 of run 2, the relay's threads had 9 to 10% of the processors, and the
network's tunnel with its virtual device over 20%.

**The compute machines waited for the gateways, and those for their tunnels.** In the first five seconds of run 1's exchanges, the median gateway forwarded 1.9 to 2.0 Gbps, and under bare TCP the mean one 2.2.
So half of the machines finish within 1.0 to 1.3 × the limit. **The long tail is 16 to 44% of the exchange**, and for most of it the network carries a few Gbps or less.
The last ones mostly had more work and a slower machine at once: 12 to 18 times the mean payload in five exchanges, and a third or more withheld in five.

### Beyond the main job

| Traffic, on the same machines | Time (s) | Completed: 50%, 90% (s) | What bent |
| --- | --- | --- | --- |
| Zipf over 15,360 pairs; the busiest has 2.9 GB | 14.57 | 4.85, 6.96 | That pair averaged 1.8 Gbps, through its 2 of the 32 relays, and ended at 13.3 s. The last had 0.7 GB and 52% withheld |
| 718,088 messages of up to 15 KiB, 4 GB and 1.7 GB; the limit is 0.68 s | 1.98, 1.39 | 1.06, 1.59; 1.00, 1.10 | The rate reaches 45 Gbps only after 0.5 s |
| The main job on a link of 16 Gbps, 16 + 16 gateways; the floor is 15.02 s | 15.55, 18.31 | 15.44, 15.46; 16.27, 16.31 | In the second, one pair ended 2 s after all others, with little time withheld. The cause was not isolated |

### What stands in the way

- **The machines' network.** A gateway's tunnel forwards 2.2 to 3.3 Gbps with 4 cores, and 2.5 with 8, of which 76% were idle. A job has at most 64 relays, so these machines cannot reach 100 Gbps.
- **The tail.** The busiest pairs are left for the end, where a slow machine delays them alone. Grants in proportion to the backlog would end them earlier; that was not tried.
  Before the change of the windows, with 1,920 + 7,680 ranks and a limit of 5.6 s, one pair of 192 MB on machines with little time withheld was last in three exchanges of 10.6 to 11.6 s, at 0.5 Gbps in an idle network.
  The runs above differ from that one in their size too, so they do not measure the change.
- **A starved machine** costs more than its lost time: see [the faults](target-size.md#faults-with-mpi).
- **Join and finalize**, at 32 ranks a core: see [the runs](target-size.md#runs-with-mpi).

## At full size, with the bounded failure detector

The code is commit `9f049e24`. **1,920 + 15,360 MPI processes** exchanged 30 GB and 13 GB in 245,760 messages, on 60 + 120 compute machines and 30 + 30 gateways with 4 cores, 45 ms apart.
Every pair has data, and one in 400 has 150 times as much as the others, up to 290 MB. Beside that, 960 ranks each send 20 control messages a second: half of the ranks 64 bytes, and the others 136 bytes to 8 KiB.
[The method](target-size.md#the-method-of-these-runs) has the details.

**The first run stalled for good** in its second exchange, because [one slow machine collapsed](target-size.md#before-the-changes). The table is of the second run, which left out the four slowest of the 244 machines.

**The limit is 5.8 to 8.0 s**: 43 GB at the 59 and 43 Gbps that bare TCP sustained in both directions together, ten minutes before the run and just after it. The gateways' tunnels set that rate.
A control message's limit is the machines' *own delay*: that of datagrams along three such hops, during the same exchange. On idle machines its median and p99 were 28 and 45 to 51 ms.

The join took 17.3, 17.5 and 17.8 s from the launch, of which 8.7 s passed before Farlink's part began. Finalize took 9.5, 9.7 and 10.0 s. Posting ended after at most 0.06, 0.10 and 0.29 s.

| Exchange | Completed: 50%, 90%, all (s) | ÷ the limit | 64 B: median, p99 (ms) | Up to 8 KiB | Own delay | The last one |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 6.1, 7.9, 10.8 | 1.3–1.9 | 46, 322 | 302, 3,268 | 47, 168 | The slow pair |
| 2 | 7.2, 9.2, 21.1 | 2.6–3.6 | 41, 298 | 262, 5,241 | 42, 148 | The peers of one machine with about 30% withheld; the slow pair took 16.0 |
| 3 | 6.7, 8.7, 14.9 | 1.9–2.6 | 40, 200 | 258, 4,490 | 41, 130 | The slow pair |
| 4, a gateway is cut off and loses power within its first 3 s | 7.2, 9.2, 25.3 | 3.2–4.4 | 41, 188 | 266, 4,620 | 42, 122 | The slow pair |
| 5, without that gateway | 6.6, 8.4, 28.2 | 3.5–4.9 | 46, 343 | 300, 4,183 | 46, 154 | The slow pair |
| 6, a third of the large site is cut from the rest for 10 s | 6.2, 8.2, 13.6 | 1.7–2.3 | 49, 323 | 295, 3,843 | 48, 149 | The slow pair |
| 7 | 6.2, 8.3, 13.8 | 1.7–2.4 | 48, 250 | 267, 3,896 | 47, 133 | The slow pair |

| Processors until the 90% (%) | Computing | Kernel, with sending | Disk or waiting | Withheld | Packets a second from each |
| --- | --- | --- | --- | --- | --- |
| Compute machines | 9–10 | 19–22 | 59–66 | 6–11 | 1,100–2,400 |
| Gateways | 11–13 | 40–44 | 32–37 | 8–13 | 10,500–14,200 |
| Gateways under bare TCP | 5 | 44–45 | 43 | 7–8 | 5,700–6,000 |
| Gateways with only the control messages | 10–11 | 22–23 | 54–59 | 9–13 | 7,100–7,300 |
| Gateways without traffic | 3–5 | 8–10 | 78–85 | 3–8 | 1,300–1,900 |

Up to the 90%, the compute machines waited for the gateways, which forwarded 38 to 45 Gbps. The table shows four causes, the largest first.

1. **Control messages above 128 bytes take 25 times the machines' own p99**, and those of 64 bytes 1.5 to 2.2 times. They travel with the bulk data, through every queue of its path.
2. **The long tail is 27 to 70% of an exchange.** *The slow pair* has 250 MB, like 30 others that ended after 5.4 to 11 s. Its receiver's node was tied to two relays, and the hypervisor withheld 30 to 50% of both gateways.
   It got 80 to 300 Mbps while 28 other gateways idled. About four of 30 gateways were that slow at any time, so some node always has two of them.
3. **A slow machine spends its time on being late.** With 50 to 70% withheld it never recovered.
4. **Short packets take the gateways' capacity.** A control message costs each gateway on its path about eight packets and 1.2 ms of processor time.

At the brief's size, 480 + 480 ranks had 15 + 15 compute machines, 8 + 8 gateways and a link of 10 Gbps. The gateways again were the limit, with 14 Gbps in both directions together.
Six exchanges of 3 GB each way took 3.5 to 4.1 s, or 1.4 to 1.7 × the link's floor, with a tail of 2 to 9%. The p99 was 133 to 202 ms with 64 bytes and 931 to 1,849 ms with up to 8 KiB, beside an own delay of 170 to 439 ms.

## At full size, after the changes

That table led to [control messages on the control lane](control-queues.md), to [the changes against the long tail](long-tail.md) and to [an allowance for slow hosts](bug-collapse-of-a-slow-host.md).
*After* is commit `84f1dab3`, and *before* is `9f049e24`. They alternated on a new set of machines, with 32 + 32 gateways and a new seed for each pair of runs. These runs show the changes together; their own files have each one's gain.
Two later fixes of the allowance, and one of the inline budget, have not run at this size.

**The limit is 6.6 s**: 43 GB at the 52 Gbps that bare TCP sustained just before the first run. Every rank that finished an exchange verified all of its bytes.

| Run | Exchange | Completed: 50%, 90%, all (s) | ÷ the limit | 64 B: median, p99 (ms) | Up to 8 KiB | Own delay | The last one |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1, after | 1 | 7.2, 7.8, 8.4 | 1.27 | 50, 212 | 51, 484 | 54, 160 | A pair of 293 MB, with about 45% and 55% withheld at its ends |
| | 2 | 8.0, 8.2, 9.7 | 1.47 | 45, 256 | 46, 383 | 49, 187 | 257 MB, and 23% withheld |
| | 3 | 7.9, 8.1, 11.2 | 1.70 | 46, 272 | 48, 427 | 50, 153 | 280 MB, and 63% withheld |
| 1, before | 1 | 6.7, 8.2, 12.9 | 1.96 | 47, 240 | 232, 3,379 | 50, 136 | 226 MB, on a machine whose sockets doubled |
| | 2 | 7.3, 9.1, 10.6 | 1.60 | 44, 245 | 220, 4,284 | 47, 134 | 300 MB, and about 20% withheld |
| | 3 | 7.8, 9.4, 12.2 | 1.84 | 43, 200 | 207, 4,482 | 46, 124 | 231 MB, and 54% withheld |
| 2, after ¹ | 1 | 7.0, 7.3, **33.1** | 5.0 | 49, 287 | 50, 1,420 | 55, 184 | 203 MB, on a machine with 70% withheld and at most 8,100 sockets. The others took 8.3 s |
| 2, before | 1 | **Not within 100 s** | | | | | That machine, with 25,500 sockets and 1,300 connection attempts a second |
| 3, after ² | 1 | 6.7, 6.9, 8.8 | 1.33 | 52, 322 | 54, 737 | 59, 201 | The peers of a machine with two thirds withheld |
| | 2 | 7.0, 7.2, 7.9 | 1.20 | 52, 254 | 53, 303 | 59, 182 | 261 MB |
| | 3, a gateway is cut off and loses power within its first 3 s | 7.1, 7.3, 7.9 | 1.19 | 50, 229 | 52, 318 | 57, 170 | The peers of that machine |
| | 4, a third of the large site is cut from the rest for 10 s | 7.3, 7.5, 8.1 | 1.23 | 51, 331 | 52, 463 | 57, 180 | An ordinary pair |
| | 5 | 7.3, 7.4, 7.7 | 1.16 | 49, 222 | 49, 270 | 55, 149 | An ordinary pair |
| 3, before ² | 1 | 6.5, 8.0, 9.0 | 1.37 | 45, 268 | 255, 2,933 | 46, 153 | 274 MB, and 50% withheld |
| | 2 | 7.5, 8.4, 23.2 | 3.5 | 43, 348 | 281, 3,585 | 44, 142 | A machine with about 50% withheld, whose sockets quadrupled |
| | 3 | **Not within 25 s** | | | | | Not examined |

¹ Its second exchange was stopped with the run, after 12 s. ² Without the two slowest compute machines of the earlier runs. One machine's records were not retrieved.

| After the changes: processors until the 90% (%) | Computing | Kernel, with sending | Disk or waiting | Withheld | Packets a second from each |
| --- | --- | --- | --- | --- | --- |
| Compute machines | 9–11 | 21–26 | 59–68 | 2–7 | |
| Gateways | 11–12 | 46–50 | 34–37 | 4–7 | 11,300–13,900 |

Posting took at most 0.05, 0.18 and 0.83 s. The join took 19 to 33 s after the changes and 20 to 29 s before, of which 8 to 15 s precede Farlink's part. Finalize took 5.7 s, in one run.

Up to the 90%, the gateways now forward 44 to 51 Gbps, instead of 38 to 44. Half of the machines finish slightly later than before, because the busiest pairs go first, and 90% finish within 1.04 to 1.24 × the limit.

| Aim | Result | What stands in the way |
| --- | --- | --- |
| The exchange within 1.25 × bare TCP | Met in four of nine exchanges; the median is 1.27 | Slow compute machines. The five misses each ended with one that had 23 to 70% withheld. A pair's data can only pass its own two machines. The one with 70% withheld received about 900 MB for 520 MB of payload, probably as resends |
| 1.4 with a gateway's loss | Met: 1.19, in one exchange | |
| Control p99 within twice the machines' own, 64 bytes | Met: 1.3 to 1.8 × | |
| The same, up to 8 KiB | Met in three of nine; 1.7 to 3.7 ×, and 7.7 beside the slowest machine. Before, it was 19 to 36 × | The median equals the machines' own. The first exchange of each run is its worst. The slowest 1% were not traced on these machines |

At the brief's size, the two commits alternated too, with three runs of three exchanges each. One slow machine's records were not retrieved.

| 480 + 480 ranks, 8 + 8 gateways, 10 Gbps | Exchange (s) | 64 B: median, p99 (ms) | Up to 8 KiB | Own delay |
| --- | --- | --- | --- | --- |
| Before | 3.0–4.0 | 48–62, 96–236 | 181–282, 1,019–1,722 | 51–58, 106–249 |
| After | 3.1–3.8 | 48–66, 111–207 | 50–66, 111–247 | 52–61, 133–243 |

There control messages of every size are within 1.2 × the machines' own p99. The gateways limit the exchange, which did not change.

**Wrong guess:** that the waits for a processor, which dominate on one machine, would dominate here too. Messages of 64 bytes were already within twice the machines' own delay, and no earlier run at this size had sent longer ones.
