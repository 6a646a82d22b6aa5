# Rate control

This entry describes the first controller, which [a model](rate-controller-model.md) has replaced.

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

The later steps were each run in the simulator (16 + 16 ranks, 1 Gbps, 300 MB; exchanges 2 to 4), or on real processes
with builds stopped, one run each.

| Step | Change | Before | After |
| --- | --- | --- | --- |
| 9 | Remove step 7, and treat a delay that survives five rounds of reductions as foreign | Simulated: 1.030; with 5 ms of jitter 1.052 | 1.017; 1.035 |
| 10 | Weight each peer by its queueing delay, and remove the rule that raised a slow relay toward an equal share | Simulated, one gateway at a tenth of the rate: 1.09–1.89, 42 MB resent | 0.93 (that gateway's own link adds a tenth), none resent |
| 11 | Space heartbeats by the number of relay pairs; restart probing at 2% after a fall in capacity; cap each step at 1.6 times the delivery rate | Simulated, 8 + 8 gateways capped to 0.8 of the link (1.25 is ideal): 1.42 | 1.32 |
| 12 | Hand over to a returning relay only what it delivers (together with 512 KiB frames, see `relay-cpu.md`) | 480 + 480, fault of 1 s: kill 1.19, pause 1.22, drain 1.11 | 1.12, 1.13, 1.03 |
| 13 | Aim at 98.2% instead of 99%, and probe from 0.05% instead of 0.2% (in the same runs as step 12) | Control p50 26.1 ms; 1.016 | 25.2 ms; 1.016 |
| 14 | Measure the capacity beside Reno flows once, and take a share of it | Unlimited Reno that started first: 1% of 1 Gbps | 21% of 1 Gbps, but 6% of 10 Gbps |
| 15 | Repeat that measurement while it finds more | | 36–65% of 2.5 Gbps, while Reno keeps 35% |
| 16 | Probe at 2% or more while the throughput is under 92% of the usual capacity | 0.1% loss, MTU 1500: 1.07, 1.32, 1.10 | 1.23, 1.14, 1.12, on a busier machine: no gain shown |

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

- **Step 7 could hold the rate down.** It lowered the rate while bursts queued and the link stayed near its peak
  throughput. But the peak was the relay's own, so under permanent jitter the rate never grew. That is the likely reason why
  gateways on virtual machines settled at 0.7 to 0.9 of what bare TCP reached.
- **A relay's return cost more than its failure.** The survivor carried 95% of the link alone. It then gave up half at
  the first heartbeat of the restarted relay, whose ranks had not reconnected and whose TCP windows were cold.
- **Heartbeats grow with the square of the relay count.** With 8 + 8 relays they took 11% of 800 Mbps.
- **Packet loss makes the delivery rate spike.** Streams deliver in order, so the repair of a loss releases a burst: one
  round showed 846 MB/s on a link of 312. Only the minimum of three rounds counts as capacity.

## Wrong guesses

- *A queue that survives a relay's reduction belongs to other users.* It can belong to a sibling. Eight relays then
  took turns measuring the capacity against each other (simulated: 1.47–1.66 instead of 1.32). The site's whole delivery
  rate must have fallen too.
- *A tiny first probing step is free.* It is only when the last reduction was right. After a wrong one the link stayed
  at 60% for 1.5 s, which led to step 16.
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

## Recovery after faults

**Problem.** Rare exchanges took 4 to 18 s after a short fault or a slow period, and an estimate once stayed at 0.2 Mbps.

**Method.** 400 simulated scenarios (4 + 4 ranks, 1 to 3 relays a site, 0.1 to 1 Gbps, four exchanges of about 2 s), each
with one kind of fault for 0.05 to 5 s, up to three times. The measure is the time beyond the floors and the faults' duration.

| Version | Mean (s) | Scenarios above 4 s | Worst (s) |
| --- | --- | --- | --- |
| Before | 0.90 | 31 | 31.5 |
| Causes 1 and 2, timed together | 0.43 | 8 | 8.9 |
| All four, with other changes to dialing and probing | 0.48 | 11 | 9.0 |

1. **A low estimate kept itself low.** Heartbeats stretch with the estimate, so a round lasted up to 3 s, and 35% a round
   took 20 s from 20 kB/s. Three outages 300 ms apart were enough to get there. A heartbeat now dates the last bulk
   input, which gives the time that one frame took to cross. Below 4 ms for 8 KiB, the relay repeats its startup. It also
   does when probing reaches its largest step at less than half of the highest sustained rate.
2. **Streams in TCP's backoff counted as a queue**, and their bytes lowered the rate by up to three quarters in each round.
3. **The pacer stored a deadline.** A frame that was granted at the full rate and sent at a collapsed one set that deadline
   seconds ahead, and the recovered link stayed idle: 2.5 s in one trace, 20 s for 512 KiB at 25 kB/s. It now stores bytes.
4. **The relay that recovered first kept 96% of the link**, and its processor limited the next exchange (1.18). The
   relays now take equal shares at the first standing queue after the capacity has tripled.

On real processes, a drop from 10 Gbps to 50 Mbps for 3 s (2.2 times the floor at best) took 4.1 before, 3.2 with 1 and 2,
and 3.1 with all four.

The suspected resend timer was in none of the traces. It is bounded all the same: see `resend-timer.md`.

**What remains.** With one relay a site and MTU 1500, the simulator's loss-based TCP regains its windows slowly. With three
relays a site and a timeout of 10 min, a false collapse stretches the connection timeouts, and reconnection takes 7 s.

## A shallow queue, a long round trip and a slow gateway

One run each, 48 + 48 ranks, the second exchange ÷ floor. Commit `4ef8789` has a switch for each attempt.

| Link | Attempt | Result | Decision |
| --- | --- | --- | --- |
| 5 ms queue | None: 6% of packets overflow, and the retransmissions keep the queue oscillating | 1.22–1.26 | |
| | Lower the rate when a short queue coincides with bytes that pile up in TCP (`OVF`) | 1.21–1.26, against 1.25; at 0.1% loss 1.25, against 1.14 | Removed |
| | That, and charge the pacer when a thread takes the frame (`PULL`) | 1.03, control p99 32 ms instead of 78 | Removed: see `control-latency.md` |
| | UDP, with the same two changes | 1.07 | |
| 150 ms | None: two windows of 80 MiB carry 1.0 GB/s | 1.25–1.26 | |
| | Lend the grants' memory to the window (`WIN`) | 1.13, and 18 MiB more | Removed: with UDP and loss, 293 MiB broke the bound |
| | `relay_memory = "512 MiB"` | See `docs/performance.md` | The remedy |
| | Average the delivery rate over 50 ms, not a round trip | First exchange 1.37 instead of 1.54–1.84 | Kept |
| One gateway at 1 Gbps | Scale each peer's window by its weight: frames spilled to the slow one whenever the other's window was full | 1.32 instead of 1.49, control p99 39 ms instead of 110, on a busy machine; simulated, 1.02 either way | Kept |

On an idle machine the slow gateway then cost 1.04. The 5 ms queue took 1.33, against 1.19 before all of these changes;
which of them costs that was not found. The next section has the cause of both figures.

## The same links again, with a trace

48 + 48 ranks, the mean of two exchanges ÷ floor, commit `ce47aeb` and the new code alternately. Ranks were up to 5 ms late in
the first two pairs, which also preceded a last change to the condition for more streams.

| Link | Before | After | Control p99 before; after (ms) | Relay MiB before; after |
| --- | --- | --- | --- | --- |
| 5 ms queue | 1.28, 1.31, 1.19 | 1.08, 1.07, 1.07 | 74–76; 34–65 | 162–192; 142–145 |
| Reno, 0.1% loss | 1.43, 1.54, 1.43 | 1.23, 1.12, 1.13 | 32–43; 44–50 | 143–149; 159–214 |
| 150 ms | 1.60, 1.31, 1.36 | 1.28, 1.20, 1.10 | 79–87; 82–97 | 151–157; 164–177 |
| 50 Mbps for 3 s: that exchange | 3.37, 3.07, 3.07 | 2.59, 2.99, 2.59 | 604–709; 609–774 | 140–168; 149–181 |
| … the next one | 1.34, 1.17, 1.17 | 1.07, 1.10, 1.03 | | |
| The reference link | 1.013 | 1.016 | 31; 32 | 109; 111 |
| 0.1% loss | 1.07, 1.08 | 1.12, 1.08 | 38–42; 30–35 | 109; 96–102 |
| 4 Gbps of other traffic, which kept its rate | 1.694 | 1.695 | 46; 31 | 83; 82 |

The steps below had one run each.

### The shallow queue

**Wrong guess.** Bursts were not the cause. One relay paced at 1,365 MB/s on a link of 1,230, and nothing ever lowered that.
Tail drop stalled most streams, the queue emptied, and the retransmissions filled it again, so it never stood for two rounds.
The test for bytes that pile up in TCP compares them with the pacing rate, and at that rate the window was full first.

| Step | Result | Control p99 (ms) |
| --- | --- | --- |
| None | 1.33, 1.34 | 81 |
| A short queue together with a fall of the delivery rate is a tail drop. Take equal shares of the preceding peak, at half the rate for two rounds | 1.03 | 40 |
| A relay that adopts a sibling's outdated estimate keeps its large steps. One had stayed at 18% of the link, with cold windows | 1.04: no gain shown | 44 |
| Limit that peak, because a repair's burst once showed 1,684 MB/s; ignore a queue that has exceeded 15 ms | 1.03; with 150 ms and MTU 1500, 1.51 instead of 1.83 | 31 |
| Measure the fall against a round's mean. At 150 ms the bursts of slow start had halved the rate | 1.03 | 29 |

**The limit.** A burst still overflows the queue now and then, mostly in the first exchange, and a control message that
it drops takes another round trip.

### Reno under loss

Reno carries about 7.7 MB/s a stream at this loss, MTU and round trip (calculated). The 120 streams delivered 900 MB/s, and
none accepted a frame.

| Step | Result | Relay s/GB |
| --- | --- | --- |
| None | 1.37, 1.51 | 1.8 |
| Always 64 streams a pair; not kept, because other links do not need them | 1.18 | 1.8 |
| Double the count while 70% of the streams are blocked and there is no queue | 1.17 | 1.7 |
| From then on, chunks of 192 KiB instead of 512 | 1.11 | 2.05 |

The first version doubled the count after one round. The simulator showed it doing so on a link that had just slowed to 2 Mbps,
before any heartbeat could report that. It now waits for two rounds, with current heartbeats.

**The limit.** Linux resets Reno's windows after an idle period, so each exchange begins with three rounds of slow start.

### 150 ms

| Step | Exchanges | Relay MiB |
| --- | --- | --- |
| A window of 104 MiB instead of 80, taken from the grants; not kept, to leave a margin below the memory bound | 1.29, 1.04 | 163 |
| 96 MiB, only for TCP and beyond 100 ms | 1.37, 1.12 | 158 |
| Raise the capacity estimate also while the window limits the rate (with the last step for the shallow queue) | 1.28, 1.06, 1.26; control p99 187 ms | 166 |
| Pace no faster than the window allows. The whole window had left at 1.5 times the link's rate | 1.07, 1.03, 1.03; 88 ms | 161 |

The highest memory at 150 ms was 224 MiB with a 5 ms queue and MTU 1500, and 214 MiB with a slow receiver, a pause and a cut.

**The limit.** The warm-up needs about 6 s, and the benchmark's first exchange starts before its end.

**Not solved.** With 150 ms, 1% loss, MTU 1500 and one relay a site, 300 MB take 25 and 67 times the floor before, and 38 and 39
after; 3 GB take 24 times. That was not diagnosed.

### A drop to 50 Mbps

After the link had recovered, the trace showed three delays. Their remedies were timed only together.

1. TCP's backlog counted as a queue for a second, while it crossed the link at several times the estimate. Two such rounds above
   80 Mbps now restart the startup, from the geometric mean of that rate and the highest sustained one, once for each collapse.
2. One relay had taken the slow link's queue for other users', and then kept their share free for 0.5 s. Two rounds without a
   queue now end that measurement.
3. The relays stopped their large steps at 81% of the link, because the slow period had lowered the usual capacity.

**The limit.** The startup still takes 0.8 s from there, on streams whose windows the slow period has closed. The 7 s after a false
collapse with three relays had no attempt.

**The handover to a slow sibling** had two faults, which a simulated test showed when other changes moved its trace. It froze
probing for 5 s at a capacity from the startup, and at its end the fast relay fell to an equal share. With both fixed, the
worst later exchange of 48 seeds took 1.17 times the floor instead of 1.32. 18 of them still exceed 1.1, against 17; that
cause is unknown. Waiting for two standing queues instead of one changed nothing.

**Open:** streams double only above 15 MB/s. With the simulator's loss-based TCP, one relay a site, 1 Gbps, 0.5% loss and
2 ms of jitter, some seeds stay at 7.5 MB/s.

## A slow gateway beside a fast one

With one of two gateways at a tenth of the link's rate, 7 of 20 seeds had one exchange at 1.14 times the floor. The pause between
two exchanges lowered the delivery rate just as the next one filled the streams, which looked like a tail drop, and the fast relay
fell back to an equal share. A round in which the relay ran out of frames no longer counts. 8 of 60 seeds still exceeded 1.1, and in all four that were
traced the fast relay had again fallen to an equal share between two exchanges. A relay whose capacity is settled now keeps its share after a tail
drop, which leaves about 1 seed in 20. [Their causes](bug-slow-gateway-competes.md) were found later. Discounting a low round without a limit, while the queue is short, changed none of the four that remained.
