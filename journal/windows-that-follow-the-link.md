# Windows that follow the link

**Problem.** With default settings, the simulator took 1.92 to 1.98 floors for 30 GB of surface fields at 100 Gbps, through four
relays a site. It has no processor cost, so the cause was in the protocol. A relay's window was 10/32 of a constant 256 MiB, and had to last for a
round trip and a heartbeat interval, which grew with the number of relay pairs: 10 ms for 4 × 4, and 40 ms for 8 × 8.

## A relay's memory

| Option | Assessment |
| --- | --- |
| A larger constant | A paused rank would fill it on a slow link too, and any constant fails on some link |
| Derive it from `max_rate` | Users would have to know the rate, and the setting is a cap |
| Grow whenever the window is full | Loss and paused ranks fill any window, so 10 Gbps would use more than before |
| A multiple of rate × round trip | One relay at 10 Gbps has a window of only 1.5 round trips. A multiple that keeps this leaves none for loss at 100 Gbps |
| **256 MiB, plus 8 bytes for each byte in flight beyond 60 MB** | Chosen. Nothing changes up to 10 Gbps × 45 ms, and each further byte gets 2.5 of window |

The bytes in flight are those of the faster direction, divided among all relays but one. A heartbeat carries the sender's estimate even
during its startup, because the receiver's window would otherwise end that startup early. The budget rises at once, and decays over 10 s:
a budget that fell with each dip of the rate would drop frames that were already on their way. It is only a limit. At 100 Gbps it is
1.3 GB, and a relay held 325 to 390 MiB, or up to 560 MiB while a gateway was silent.

The checker computes the same bound from the scenario's link, without any measurement of the relays. Every older scenario of 10 Gbps
and 45 ms between two sites thus keeps its limit of 256 MiB.

Heartbeats keep their part of the link instead of their number: above 10 Gbps their spacing shrinks with the capacity, down to 5 ms. I measured
that change only together with the memory.

Simulated, 24 + 24 ranks, 30 GB out and 13 GB back, one seed each, with the rate controller of commit 3e25280:

| Case | Time beyond the floor of 2.447 s |
| --- | --- |
| Before | 2.26 to 2.39 s |
| First exchange; later | 35 ms; 8 ms |
| First exchange with `shared` attachment | 28 ms |
| … with a relay kill, at the site that sends more; less | 49; 44 ms |
| … a silent gateway loss | 120; 81 ms |
| … a drain | 38; 30 ms |
| … a loss of 1e-5 | 103 ms |
| … a loss of 1e-3, once the relays selected QUIC by themselves | 123 ms |

A drain within the first 3.5 s cost 111 to 124 ms. I suspected the relay subsets of `shared` attachment, but `direct` did the same. The
drained relay was still in its warm-up, and filled the share that it had given up with padding. A drain now ends the warm-up.

## A pair's window

On real sockets at 40 Gbps, with all 16 cores busy, the first relays forwarded 4 to 6% more than the second ones delivered. Drops were the only
signal to the senders of a slow rank, and the larger budget had put 700 MiB of memory in front of that signal. The advertised window does not help:
it must stay open beside a paused rank, so it closes only after the drops have begun.

A relay now answers each frame that joins a long queue with a notice, and the pair's window shrinks by half of that frame, as in DCTCP. Halving
it would have punished a rank that was descheduled once. The window never falls below 2 MiB, and is forgotten after 0.5 s, so a light pair to
a busy rank does not begin its next exchange with a slow start.

| Simulated receiver of 6.7 Gbps, `relay_memory` of 1 GiB, 2.5 GB | Time ÷ floor | Resent | Peak of a relay |
| --- | --- | --- | --- |
| Drops only | 1.485 | 91 MiB | 173 MiB |
| Notices | 1.485 | 0 | 76 MiB |

With 256 MiB the notices begin at 32 MiB and the drops at 44, which is too close: about 1% was still resent. I left that, because lower
thresholds would react to every scheduling delay at 10 Gbps. The pair's constant limit of 1 GiB is gone, since grants already bound what is in flight.

## Grants: two changes that gained nothing

Real sockets, one way, 16 cores of a busy machine, two runs each; later exchanges ÷ floor, and the relays' CPU-seconds for each GB.

| Variant | 25 Gbps | CPU | 40 Gbps, all cores busy | CPU |
| --- | --- | --- | --- | --- |
| One grant at a time, for 40 ms of the rate (kept) | 1.03–1.12 | 0.63–0.73 | 1.25–1.45 | 0.67–0.69 |
| Four grants to a rank at once | 1.03–1.05 | 0.73–0.75 | | |
| A shorter queue: 16 MiB at 25 Gbps, 32 MiB at 40 | 1.02–1.03 | 0.67–0.70 | 1.44–2.61 | 0.73–0.89 |
| Both | 1.03 | 0.70–0.71 | 1.32–1.63 | 0.73–0.79 |

I expected fewer wake-ups from the batches, and warmer caches from the short queue. Neither showed beyond the noise. The short queue gains about
0.01 while processors are free, and loses more when they are not, because the queue then covers the ranks' scheduling delays.

## Naming the limit

Recording why each frame waits fails, because the controller lowers the pacing rate to whatever passes: every limit then looks like the pacer. So
`LimitMeter` samples the state instead, at each heartbeat: a window that is four fifths full, no idle stream, grants without frames. It reports the most frequent
cause of the last second of transfers. A blocking sender whose `send_buffer` is full offers nothing, and so looks like a program that has nothing to send.

## A node's ranks

The base `send_buffer` and `receive_buffer` decide which programs can complete, so they must not depend on the node. The defaults that can reach
1 GiB a rank, compression history and the growth of `send_buffer`, share a quarter of the node's memory.

## Real sockets

With the memory and the heartbeats alone, one run each on 32 cores of a contended host, later exchanges took 1.8 to 2.0 floors in `25-gbps`, 2.4 to 2.6 in `40-gbps`
and 4.2 to 4.3 in `kilometer`. Processors were the limit: ranks took 1.7 to 1.8 CPU-seconds for each GB, and relays 1.0. With processors to spare, one direction of 25 Gbps
took 1.03 to 1.12. So the windows' gain at 100 Gbps is simulated only.

Through a paused rank and a paused relay on a link of 25 Gbps, a relay peaked at 80 MiB of a given 128 MiB, and at 196 MiB without a setting, socket buffers included.

## The default of `relay_memory`

Without a `relay_memory`, a relay has 256 MiB, which carries 10 Gbps at 45 ms. It adds 8 bytes for each byte beyond 60 MB that it
would have in flight if one relay of its site failed: about 1.3 GB with four relays at 100 Gbps, of which a healthy exchange uses
a third. The cap is the least of 4 GiB, a quarter of the gateway's memory, and half of the limit of its control group or `ulimit`.
Relays need not have equal caps.

## The default of `send_buffer`

Without a `send_buffer`, blocking sends that are already in flight may add twice what the link's measured rate × round trip exceeds 64 MiB by, up to 1 GiB in all.
Their memory returns within two minutes after the last such send. For the cap of a node, the launcher's variables give the number of ranks, or else the number of processors does.

## The parts of a small budget

Below 256 MiB the parts of a relay's budget shrink, to leave the process 20 MiB. Beyond a round trip of 100 ms, TCP streams get half of the grants' part.
