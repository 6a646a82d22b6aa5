# A model-based rate controller

**Problem.** The [first controller](rate-control.md) had grown by one rule for each failure: four modes, a handover, an entry limit, a tail-drop
detector and two recoveries, which all changed each other's state. It searched from 0.5 MB/s by 1.6 a round, so a first exchange beside new relays
took 1.4 to 1.6 times the floor. Relays that were descheduled together lost rate for as long as that lasted, and one run in ten with a
[slow gateway](bug-slow-gateway-costs-more.md) exceeded 1.1. Commit `4eb2cc4` has that controller.

**Design.** `relay/link/rate` has the trait `RateControl`, with one controller for the slow state and one for the fast state. The fast one has:

| Part | Rule |
| --- | --- |
| `Bottleneck` | Rate = capacity × gain × drain factor. The capacity rises to what is delivered, and falls only at a standing queue or an overflow |
| Two of them | The link, whose queue is the least that any sending relay of the site has, and this relay's gateway, whose queue is the remainder. The heartbeat has a new field for the first |
| Share | Equal parts, and relays that use theirs divide what the others leave. It has no state, and replaces the handover and the equalization |
| Packet train | A chunk's transit time is a lower bound of the capacity. It starts the startup, and restarts it after a collapse |
| Competition | As before, with half of the measured capacity instead of 60% |

It is not shorter: about 820 lines and 48 constants, against 790 and 51. What it gains is that each rule follows from the model, and lives in one part.

## The two controllers

Simulated: 8 + 8 ranks, 2 + 2 relays, 1 Gbps, 45 ms and exchanges of 2.4 s unless the row says otherwise. Each figure is the worst of three seeds, as a
multiple of the floor of what the link or the relays can carry. Beside a fault it is the exchange that has the fault, and otherwise the
last one. The first controller ran before the selection of the transport existed, so the rows with loss, a shallow queue or a start also include that change.

| Link | First controller | Model | Control p99 (ms) |
| --- | --- | --- | --- |
| Clean | 1.017 | 1.016 | 34; 29 |
| 10 Gbps (the model's exchanges had half the length) | 1.005 | 1.004 | 29; 28 |
| The first exchange, 4 s after the relays' start | 1.031 | 1.024 | 34; 29 |
| The first exchange beside relays that have just started | 1.375 | 1.073 | 51; 63 |
| … at 10 Gbps | 1.509 | 1.149 | 51; 56 |
| … at 100 Gbps, 4 + 4 relays, one seed | 1.624 | 1.191 | 47; 48 |
| After 17 s of idle | 1.016 | 1.019 | 29; 28 |
| 8 + 8 relays | 1.032 | 1.034 | 51; 38 |
| Loss of 1e-5, MTU 1500 | 1.028 | 1.026 | 29; 29 |
| 0.1%, UDP | 1.046 | 1.042 | 42; 39 |
| 1%, UDP | 1.106 | 1.061 | 67; 65 |
| 150 ms | 1.053 | 1.018 | 324; 117 |
| 150 ms and 0.1%, UDP | 1.194 | 1.091 | 256; 254 |
| A queue of 5 ms | 1.281 | 1.347 | 399; 392 |
| … with UDP | 1.154 | 1.242 | 266; 252 |
| A queue of 1 ms | 1.856 | 2.046 | 379; 347 |
| 5 ms of jitter | 1.031 | 1.021 | 35; 30 |
| 20 ms of jitter | 2.127 | 1.034 | 40; 46 |
| Other traffic takes a quarter | 1.015 | 1.016 | 191; 67 |
| … in every other 0.5 s | 1.191 | 1.160 | 125; 93 |
| One gateway at 40 of 400 Mbps | 1.061 | 1.040 | 30; 29 |
| All relays stop for 30 ms in 100 ms, 400 Mbps | 1.471 | 1.041 | 55; 60 |
| Any relay stops for 15 ms in 60 ms | 1.078 | 1.037 | 46; 44 |
| A relay pauses for 1 s | 1.101 | 1.083 | 47; 33 |
| A relay is killed for 1 s | 1.050 | 1.043 | 52; 33 |
| A relay drains for 1 s | 1.038 | 1.029 | 34; 33 |
| A cut of 1 s, without the outage | 1.186 | 1.208 | 1187; 1225 |
| 20 Mbps for 3 s, without those 3 s | 2.896 | 1.267 | 895; 811 |

The model was kept. It loses in a shallow queue, where both controllers vary by 0.2 from seed to seed, and by 0.05 s after a cut.

Twelve rows ran again after the last changes. Most moved by under 0.01. Descheduled relays took up to 1.11, a queue of 5 ms up to 1.38, and with UDP up to 1.55, which is worse than the first controller's 1.23.

On sockets, with the Rust API and 12 + 12 ranks on 32 idle cores. There is one run each, of a version with a startup gain of 2.5 and without the least share.

| Link | First controller | Model | Control p99 (ms) | Other flows (Mbps) |
| --- | --- | --- | --- | --- |
| 10 Gbps | 1.018, 1.009, 1.009 | 1.020, 1.013, 1.014 | 44; 28 | |
| A queue of 5 ms | 1.13, 1.08, 1.02 | 1.17, 1.03, 1.01 | 30; 56 | |
| Other traffic takes a quarter (÷ the floor of the remainder) | 1.03, 1.01, 1.01 | 1.03, 1.02, 1.02 | 35; 29 | 2,521; 2,520 |
| 2 Gbps beside unlimited TCP | 10.3, 2.5, 2.5 | 6.9, 3.2, 3.9 | 1,761; 518 | 1,233; 1,329 |
| The same with a queue of 5 ms | 2.9, 2.9, 2.9 | No result in 28 s: see step 9 | 76 | 1,149 |
| 25 Gbps, limited by the processors | 1.18, 1.11, 1.10 | 1.26, 1.20, 1.57 | 42; 49 | |

In the last row the host took 17 s of processor time from the model's runs, and 2 s from the others. A trace of that link on 8 cores, where the ranks
delivered half of its rate, showed the estimate at 3,088 MB/s throughout, and the pacer almost never as the limit.

A later version ran once on 8 cores of a busy machine. At 1 Gbps beside unlimited TCP in a queue of 5 ms, five exchanges took 1.9, 2.5, 3.0, 3.4 and 4.2, and the other
flows kept 557 Mbps. The first controller took 2.6 to 2.9, and left them 529 Mbps. With all relays stopped for 30 ms in 100 ms, a step took 0.88 of the floor of 70% of the
link, against 2.5: the queue carries a part of each stall.

## Steps

Simulated, with two or three seeds, unless marked otherwise.

| Step | Change | Before | After |
| --- | --- | --- | --- |
| 1 | The model with a gain of 2 and the packet train | First exchange at 10 Gbps 1.51 | 1.18 |
| 2 | Steps of the gain double only once more is delivered. Doubling in every round had overshot by 12% | Control p99 at 10 Gbps 38 ms | 28 ms |
| 3 | Subtract a relay's own stall from the delays that it reads next (timed together with the link's queue in the heartbeat) | Descheduled relays 1.13 | 0.99 |
| 4 | Undo a measurement whose queue ends before the lower rate can have arrived | 20 ms of jitter 3.7; short random pauses 1.06 | 1.05; 1.03 |
| 5 | Ignore the delay in a heartbeat older than 30 ms. A full queue drops heartbeats, and the minimum took the stale 0 (with step 2) | 8 + 8 relays, first exchange 1.19 | 1.05 |
| 6 | Take the streams' packet loss for an overflow | UDP, queue of 5 ms: 1.36 | 1.34: the loss was discarded whenever heartbeats were late |
| 7 | Count the loss toward every peer | 1.34 | 1.35 |
| 8 | Beside a short queue, stalled streams do not lower the capacity; no share grows on a full link; a rise of the capacity alone does not raise the rate | 1.35; TCP 1.31 | 1.08; 1.04 |
| 9 | Short queues and loss leave a site a quarter to a third of its peak | On sockets, beside unlimited TCP in a queue of 5 ms: from 96 to 47 MB/s in 8 s, and falling | A fourth of the link in the fifth exchange |

## What failed, and wrong guesses

- *A packet train gives the capacity of any link.* Only a frame that empties its stream has a known arrival time, and a frame beyond TCP's window waits.
  So the train reaches 10 to 30 MB/s, and TCP's slow start limits what follows. For the same reason the startup does not begin at `max_rate`.
- *A higher startup gain is free.* A gain of 2.5 took the first exchange at 10 Gbps from 1.18 to 1.13, and 3 gained 0.01 more. But 2.5 overflowed a queue of one round trip at
  400 Mbps and at 5 Mbps, and tests of drains and floods then saw resends. The gain is 2, and 1.6 below 10 MB/s. It still overflows that queue at times: `sensor-power-loss`, whose
  drain falls into the startup, resends in 2 of 30 seeds, against none before.
- *The warm-up can end once the capacity is known.* That was now before the last streams had been dialed and filled, and in 3 of 8 seeds a later message of 1 MiB
  took 2.6 times its floor instead of 1.2. The warm-up now lasts at least 35 rounds. The tables precede that change, and three smaller ones: an overflow costs 10% instead of 5%,
  probing starts from 98.5% and 0.2% instead of 99% and 0.3%, and beside a queue 0.2% of loss are an overflow, which stays out of the random loss. The startup's overflows had looked random, and moved a shallow link to UDP.
  Leaving every period with a queue out of the random loss failed instead: from a queue of 2 ms a lossy link changed to UDP late, and from 3 ms the shallow one still did.
- *A sibling that delivers less leaves its share.* After a tail drop it is repairing losses, and taking its share prolonged the overflow.
- *The loss signal solves the shallow queue.* It arrives 100 to 200 ms late. Avoiding the overflow (step 8) gained far more.
- A change of the timing exposed an older race, in 12 of 1,500 seeds of `suspended-gateway-meets-a-new-relay`. A new relay ignored the run time in a rank's first heartbeat, so a suspended
  gateway's report made a dead rank seem recent. The relay's own start now bounds that heartbeat's delay.

## Measured limits

| Case | Limit |
| --- | --- |
| Relays that have just started | The first stream exists when the ranks have joined, and the rate then grows by about 1.6 a round trip. The first exchange takes 1.15 at 10 Gbps and 1.19 at 100. Even TCP's doubling needs six round trips to 10 Gbps, or 0.1 of the floor |
| A healed cut | In the trace, the probe and the handshakes take 0.24 s after the cut has healed, and the new streams' slow start 0.15 s. The controller has its old rate throughout. UDP saves 0.1 s |
| A relay's pause | About 0.15 s. The model moves the share by the delivery rates, before the relay is suspected, and adds 0.03 s less than the first controller |
| A queue of 1 ms at 1 Gbps | About 1.9 with either controller. A chunk takes 2 ms at the pacing rate, so the chunks of two relays probably overflow it |
| Loss-based flows in a shallow queue | The site yields down to a quarter of the link, where the first controller kept over a third |
| Other traffic that comes and goes every 0.5 s | Probing starts cautiously, and has not found the free quarter when the traffic returns |

## A blocked path that only route tests use

After this change, `check_reports_lost_large_packets_of_a_gateway_whose_link_is_slow` failed in 9 of 24 copies on an overloaded machine, and once in CI: the link never became slow.
A replaced stream leaves the backlog sample, so a path that loses one frame at a time counts as blocked only if the sample and the frame begin within one heartbeat.
Why that was rarer before is not traced. A second stall of padding without progress now counts as a blockage.

At first that flag outlived reconnections, counted keepalives, and ended by a stream's total count, so two unrelated stalls could make a healthy link slow. Now only a
full segment sets or clears it, a disconnection clears it, and a test chunk follows the first stall at once.

Applying that rule to payload too failed four engine tests: the report of a payload stall started again from zero, probably because the short frames of a slow link pass.

## The rules of the controller

- **Heartbeats.** Every 5 ms during a transfer on a fast link, and up to 40 ms between many relays, or less above 10 Gbps. They carry the one-way queueing delay and the bytes that have arrived from each relay of the other site, in order or not.
- **Pacing.** A model of the link, and one of the relay's gateway, set the rate (`relay/link/rate`). The capacity rises to what is delivered. It falls only at a standing queue, at packet loss far above the random loss, or after three rounds in which the streams hold too much. Any queue is drained at once. After [the overflow of a short queue](short-and-shared-queues.md#a-short-queue), steps and chunks are smaller. A delay that does not respond to the rate is taken for jitter, up to 8 ms, and a relay's own stall is no delay.
- **Sharing.** A site's relays have equal shares, and those that use theirs divide what a slow, stalled or returning relay leaves. A peer whose queue is longer than the others' gets fewer chunks.
- **Competition.** Beside flows that keep the queue full, a site [measures the capacity](short-and-shared-queues.md#beside-loss-based-flows) by ignoring the queue for about a second, at intervals from 30 s up, and yields only down to about half of it. In a queue of a few milliseconds it yields down to a quarter.
- **Recovery.** After an outage the link resumes at its former rate, and becomes slow if that fails. The outage's own loss and delay [do not lower the capacity](lossy-link-feedback.md#a-healed-cut). After a fault has lowered the estimate, a frame that crosses the link quickly restarts the measurement.
- **Warm-up.** When a relay first reaches a site, it sends padding for two or three seconds. The transit time of a frame gives the first rate, which then follows twice the delivery rate, within [a window](bug-startup-overflows-the-queue.md). An overload ends the padding.
- **Suspicion.** Traffic avoids a relay that is silent for 100 ms and a round trip. New connections are dialed beside the old ones every 100 ms, except while one is in its handshake, and the first that authenticates replaces them, so recovery never waits for TCP's backoff. The old ones are closed after 250 ms and three round trips, or 1 s more while bulk bytes still arrive. A relay that holds payload for its ranks, and hears none of them for 200 ms, asks its peers to avoid it.
