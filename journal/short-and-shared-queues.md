# Short queues, and queues that other flows fill

**Problem.** [The model](rate-controller-model.md) was slower than the first controller on two kinds of link. With a queue of 5 ms at 10 Gbps, later exchanges took 1.12 to 1.17 times the floor.
Beside Reno flows that want more than the link, the first exchange took 3.8 to 6.5, where half of the link gives 2, and the control p99 reached 2 s.

**Method.** A temporary trace of each relay's rate, delivery rate, queueing delay, lost packets and model at every heartbeat, on sockets and in the simulator. The simulator has no loss-based neighbors, so the
controller's unit tests got a fluid model of a link with Reno flows. Unless a table says otherwise, the figures on sockets are single runs of 8 + 8 MPI ranks on 12 cores of a busy machine, and all are multiples of the floor.

## Result

`farlink bench --exchanges 3` on an idle 32-core machine, before and after alternately, three runs each. Under 1% of the packets were late.

| Options | First exchange: before | After | Later: before | After | Control p99 (ms): before | After |
| --- | --- | --- | --- | --- | --- | --- |
| `--ranks 48 --queue 5ms` | 1.16–1.34 | 1.12–1.22 | 1.02–1.15 | 1.01–1.02 | 29–34 | 28–29 |
| `--ranks 24 --bytes 600MB --rate 2Gbps --competing-traffic 3Gbps` | 4.2–6.2 | 2.3–3.2 | 2.4–3.0 | 1.8–2.2 | 180–1,397 | 153–378 |
| `--ranks 48 --unprivileged`, two exchanges | 1.01–1.02 | 1.01 | 1.01–1.02 | 1.01 | 30–32 | 29–30 |

In the second row the other flows kept 765 to 916 Mbps, instead of 1,067 to 1,207. Other links, one run each on the busy machine, of nearly the final version:

| Link | Before | After | The flows' Mbps: before; after |
| --- | --- | --- | --- |
| 4 Gbps, 5 ms, an earlier version | 1.14, 1.13, 1.03, 1.02 | 1.14, 1.02, 1.02, 1.02 | |
| 2 Gbps, 5 ms, flows that want 500 Mbps | 1.27, 1.36, 1.37 | 1.33, 1.36, 1.37 | 389; 465 |
| 1 Gbps, 5 ms, flows that want 1.5 Gbps | 2.00, 1.74, 1.82 | 2.29, 2.30, 2.29 | 366; 452 |
| 2 Gbps, 5 ms, `--udp` ¹ | 1.07, 1.03, 1.06, 1.03 | 1.02, 1.02, 1.02, 1.02 | |
| 2 Gbps, 5 ms ¹ | 1.26, 1.15, 1.20 | 1.14, 1.22, 1.18 | |
| 1 Gbps, flows that want 1.5 Gbps ¹ | 5.27, 2.83, 2.93 | 1.83, 1.53, 1.87 | 558; 272 |
| The same for ten exchanges ¹ | | 1.6 to 2.9 | 391 |
| 2 Gbps, 0.1% loss ¹ | 1.05, 1.04, 1.05 | 1.04, 1.04, 1.04 | |

¹ An ordinary user, CUBIC and MTU 1500.

**What stands in the way.**

- *The first exchange in a short queue.* The warm-up ends with an overflow, and small steps need over a second for the last 10%. The traces also have overflows below the capacity in the first second of an exchange, when the processors are busiest.
- *A short queue without BBR.* After each idle period, CUBIC's slow start holds bytes back and then releases them unpaced, which overflows the queue at any pacing rate: the trace has 4 to 12% of loss in each exchange. QUIC alone takes 1.02 there. Keeping
  such a link on QUIC by default was not tried; it needs a test that a queue is really short, or one stray overflow would cost a fast link the processor time of QUIC for good.
- *The first exchange beside other flows.* If their queue comes and goes within five rounds, it looks like the site's own. In two of six traced runs, one direction began its measurement only 9 s after the relays' start.
- *The cost to those flows.* A measurement halves their windows several times. Reno at an MTU of 1,500 needs about 15 s to take its half back, and the site uses the remainder meanwhile. An exchange that contains a measurement also has the higher control p99.

## A short queue

The trace was a sawtooth between 950 and 1,460 MB/s on a link of 1,230. [Earlier attempts](lossy-link-feedback.md#a-shallow-queue) had each changed the probing, and gained nothing, because the model
misread every overflow, and then had to find 25% again:

| What the trace showed | Cause | Change |
| --- | --- | --- |
| The first measurement took the capacity from 1,160 to 964 MB/s | A loss stalls the delivery, so the growth of the queue bounds the fall. But that bound assumed a rate equal to the capacity, while the queue stemmed from 1.25 to 2 times as much. The delivery rates of whole rounds also lag in a startup | The bound uses the rate that was sent a round earlier, and the highest delivery rate of any heartbeat |
| The loss then took it from 1,108 to 949 | Its report arrives 100 to 200 ms late, and the 10% came off the rate that the delay had already lowered | They come off the highest rate of the last rounds |
| Half the rate for two rounds, beside an empty queue | That room for the retransmissions also came after them | Removed |
| 10% of the packets were lost for a second, and the gain still rose | A full queue drops heartbeats, and late heartbeats made the loss count as that of a long queue | Only a measured delay of 10 ms does, if the queue has lately had 2 ms |
| Doubling steps ended at 1.25 times the capacity | A queue of 5 ms holds an excess of 5% for the time of the feedback | After an overflow, a step is at most 0.8%, until the link has carried a quarter more |
| Shares added up to 1.1 | A sibling that repairs a loss delivers less, but sends as much | Near an overflow, a relay takes only what its sibling has left for a whole round |
| At 1 Gbps, chunks took 2 ms of the queue, and a false jitter hid 0.5 ms more | | Near an overflow, chunks have half the duration, and a short delay is no jitter |

Simulated at 500 Mbps with six seeds, the mean and the worst of the third exchange, and the mean control p99:

| Version | Mean | Worst | p99 (ms) |
| --- | --- | --- | --- |
| Before | 1.229 | 1.368 | 297 |
| All changes | 1.036 | 1.050 | 89 |
| … with whole chunks | 1.078 | 1.157 | 108 |
| … with the half rate | 1.061 | 1.098 | 118 |
| … with shares that rise at once | 1.050 | 1.082 | 94 |
| … with jitter | 1.045 | 1.092 | 143 |

The first, second, fourth and fifth changes were not measured apart. Together with the half rate's removal, but without the fourth, they left 1 Gbps at 1.14, as before.

Two side effects showed in other tests:

- At 1.5 Mbps a window holds one or two chunks, so the highest delivery rate of a heartbeat is noise. It kept a link fast that is better off slow, and small messages took 14 floors instead of 8. Those peaks count only from 10 MB/s.
- Behind a firewall that drops 10% of UDP, QUIC's losses count as overflows. TCP's next trial then ran at the lowered rate, looked no better, and the link changed its protocol every few seconds. It did so before too, but small steps made it last.
  A change of the protocol now returns to the capacity that this protocol last had.

## Beside loss-based flows

| What the trace showed | Change |
| --- | --- |
| The flows' queue delayed the first probe, so the link started slow, and stayed so for 5.5 s. Each frame showed twice the rate of the one before, and the next followed after 2 s | A frame that raises the estimate by half is followed at once, not only one that quadruples it |
| Their queue ended the startup at 1.8 MB/s, and five rounds of 140 ms passed before it counted as foreign | A queue that grows by less than 5% of the time, while the pacer alone limits a startup, is foreign at once |
| The measurement ended whenever the flows' own loss emptied the queue, and the rate fell back to half of a few MB/s. The warm-up ended meanwhile | A measurement runs until the delivery rate stops growing, and the warm-up waits for it |
| After each measurement the site sent half of its result, on a link that the flows had just left | The share is only the least rate. The model keeps running above it, uses what the flows leave, and yields as their queue returns |
| Measurements after 1, 2, 4 and 8 s each overflowed the queue during an exchange | One longer measurement, and the next after 30 s |

The measurement took four attempts, at 2 Gbps (245 MB/s) beside 12 flows. Streams deliver in order, so under its losses single rounds show anything from 2 to 1,100 MB/s.

| Attempt | Measured MB/s | Exchanges | The flows kept (Mbps) |
| --- | --- | --- | --- |
| Before | 143 to 180 | 4.6, 2.5 | 1,114 |
| The rate follows each heartbeat, and the old intervals | 231 | 1.8, 1.5, 1.5 | 564 |
| It follows the lesser of two rounds; the result is the least of three; 30 s | 140 | 3.7, 3.2, 3.5 | 1,335 |
| The result is the highest mean of four rounds | 59 to 286. A sibling that was not measuring halved the gain, which looked like a plateau | 1.6 to 5.2 | 637 to 1,374 |
| Each relay follows the mean of its own two rounds | 195 and 316. The repairs' bursts raised the rate to five times the link's | 1.3 to 2.2 | 392 to 773 |
| The lesser of two rounds, at most 1.25 times the site's; no gain while the streams are backed up; the result is the mean of eight rounds | 179 to 226 | First 1.5 to 3.2, later 2.0 to 2.8, in six runs | 950 to 1,064 |

The last was kept. It finds 0.73 to 0.92 of the capacity, so the share rose from 0.5 to 0.55 of the result.

**Wrong guess.** *A flat queue in a startup is foreign.* The [startup's window](bug-startup-overflows-the-queue.md) holds the site's own queue flat too, and a clean link then got a measurement: its control p99 went from 61 to 283 ms in the worst of 60 seeds.
Hence the condition that only the pacer limits.

**Not tested.** A link that slows to just below the site's share during a competition. As before, only backed-up streams lower that share, so a small loss could keep the queue full.

**Not built.** A short pause of the site shortens the flows' queue by the omitted bytes ÷ the capacity, which would measure the capacity without any loss. It needs siblings that pause together, and delays that are aligned with the pause.
