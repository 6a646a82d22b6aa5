# Long frames, and what limits 100 Gbps on one machine

## Problem

On an idle 32-core Xeon (Emerald Rapids) virtual machine, `farlink bench --case kilometer` took 1.48 to 1.69 times its floor, at 2.49 CPU-seconds for each GB
in all stages: sender 0.78, receiver 0.74, the relays 0.34 and 0.46, and the delay line 0.17. All cores were busy. To move 43 GB within 1.10 times the floor,
32 cores may spend 2.0 s/GB, and the polling ranks need a part of that.

Earlier runs on an EPYC without AVX-512 took 3.8 to 7.1, with relays at 1.5 s/GB. The guess was that the relays chose QUIC. Here they did not. But with compilers
on the same cores, the frames had 192 KiB and the relays took 0.65 to 0.78: the streams had doubled as if each flow were limited, and doubling shortens the frames.

## Method

The other half of the machine was compiling, so equal runs differed by 25%. **Two executables therefore ran at once**, on 8 cores each, and then with the cores
swapped: `--case kilometer --rate 40Gbps --bytes 4GB --return-bytes 1.75GB --ranks 6 --pairs 25 --relays 1`. Such pairs agree within about 3%. Each figure below is
one side of such a pair. Profiles are of twice that case on 16 cores, with frame pointers, within the later exchanges.

## The profile

| Part | Before, % of 16 cores |
| --- | --- |
| Sender: CRC 4.4, AES-GCM 4.4, clearing the socket's pages 3.8, copy into them 2.0 | 14.6 |
| First relay: copy out of the pipe 6.3, clearing 1.9, copy into the socket 1.8 | 10.0 |
| Receiver: copy out of the socket 6.3, AES-GCM 3.9, store 3.2 | 13.4 |
| The rest of the ranks' bulk threads, and of the relays' | 17.0 and 16.6 |
| Control threads; the program's thread; the delay line | 6.1; 6.8; 4.4 |
| Idle, mostly while the busiest ranks finish | 9.6 |

No function of the rest had 1.5%. A frame took about 35 system calls and 7 context switches, and each pass over it empties the L1 cache, so all that code
runs cold. That suggested fewer frames, although [longer ones had gained nothing](forwarding-cost.md#designs-that-lost) on the EPYC, whose L2 cache is smaller.

## Options

| Change | All stages without it, s/GB | With it | Kept |
| --- | --- | --- | --- |
| Frames of 2,016 KiB, and nothing else | 2.52, 2.82 | 2.27, 2.53 | With the next two |
| … with the first relay's copy in parts of 504 KiB, and the sender's CRC and encryption in parts of 64 KiB. The two were not timed apart | 2.09, 2.19 | 1.84, 1.87 | Yes |
| 1,512 KiB and the present limit of 512 KiB on unsent bytes, instead of 2,016 KiB and 2 MiB | 1.96, 1.99 | 1.97, 2.00 | Yes: it fits one stream's window |
| `splice` instead of the copy toward BIG TCP | 1.89, 1.94 | 1.97, 1.98 | No. The relays fell to 0.25 and 0.19, but the delay line rose from 0.22 to 0.33, and the sender by 0.07 |
| Link-time optimization, with one code generation unit | 1.97, 2.21 | 1.92, 2.16 | No. The build takes 15 CPU-minutes, and `message-rate` was no faster |

For each GB, the ranks' bulk threads now switch 2,700 times instead of 5,500, and the relays' make 7,900 `splice` calls instead of 18,300.

**Long frames first needed BBR**, which [has changed](#long-frames-without-bbr). With the simulator's loss-based TCP, three seeds of `100gbps-rare-loss` went from 1.17–1.33 to 1.39–1.53 times the floor. A limit by the
measured loss did not help (1.31–1.58), probably because the estimate follows the first losses too late. They also need a memory of 128 frames, and
about 5.5 Gbps at one relay, so two relays at 10 Gbps send what they sent before. The simulator has no BBR, so only real processes test them.

A network card delivers fragments of at most a page, and a long frame then needs more than the 256 slots that an ordinary user's pipe can have. So a
ciphertext continues in further pipes.

## Long frames without BBR

An ordinary user often may not select BBR. A GB was then 2,280 frames instead of 870. With a loss-based TCP, the limit of a frame is now the mean congestion window of the busy streams, and at least 504 KiB as before.
So frames lengthen as the slow start after an idle period ends. They stay at 504 KiB while the last 16 sampling periods with traffic have more than one lost packet.

| Rule; simulated `100gbps-rare-loss`, whose floor is 507 ms | Seeds 0 to 2 (ms) | Seeds 3 to 5 |
| --- | --- | --- |
| Never long, as before | 609, 611, 593 | 738, 659, 709 |
| Always long | 684, 1,054, 847 | |
| The window alone | 608, 707, 913 | |
| The window, and no loss | 629, 627, 607 | 757, 597, 641 |
| **The window, and at most one loss** | 666, 647, 736 | 706, 571, 716 |

The earlier limit by the measured loss had failed because that estimate omits the worst periods, which at 1e-5 are the only ones with a loss. One loss is allowed because the loss-free delay line showed single ones,
probably tail loss probes that were sampled before their duplicate was reported. They shortened the frames for 7 to 47% of the time. **The cost** is 21 ms in the mean of those six seeds, which is within their spread. Without loss, simulated exchanges of 530 ms take 3 ms more.

| Real processes, alternately; later exchanges | Before | After |
| --- | --- | --- |
| 12 cores of a busy Zen 5, `--case kilometer --without-bbr --seed 7` at 50 Gbps with 8 + 8 ranks and 8.6 GB: s/GB | 2.94, 2.79, 2.98 | 2.47, 2.52, 2.58 |
| … ÷ floor | 2.49, 2.38, 2.55 | 2.10, 2.16, 2.22 |
| Idle Zen 3, `kilometer-shared` with half the bytes: s/GB | 7.39, 6.53, 6.58 | 6.11, 6.70, 6.35 |
| … through the Rust API, ÷ floor | 5.81, 5.76, 5.44 | 5.07, 4.95, 5.01 |

The first two rows also have the [cheaper heartbeats](relay-fixed-costs.md), whose code was below 1% with so few relays. Fortran and mpi4py were not run: only relays have changed.

## A doubling of the streams that shortened the frames for good

On an idle EPYC (Zen 3), equal runs of `kilometer` took either 2.7 or 3.0 to 3.3 times the floor. One took 3.9 to 5.9, with relays at 1.1 to 2.0 s/GB, and broke a promise.
That run's output did not name the promise, and it has not recurred. The guess is relay memory under QUIC, which is selected at the greatest stream count.
In two other runs a relay's budget was 2.3 and 2.6 GiB, where the checker allows 1.5; with TCP it used at most 0.6.

Samples of one relay's connections showed the cause of the 3.0 to 3.3. In six of eight runs the streams doubled, mostly during the warm-up, from 60 to as many as 124 for each peer.
The count never falls, and a doubling shortens the frames to 192 KiB, so one moment of stalled processors would have cost a quarter more at each relay for the rest of a week.
The [kernel's evidence](lossy-link-feedback.md#a-shortage-of-streams-or-of-processors) does not separate the two cases: BBR's pacing holds bytes back on nearly every busy stream.

| Option | Result |
| --- | --- |
| Let the short frames expire, and try long ones again | Not built. A link with small windows would then double again, up to QUIC |
| The most bytes that a stream has had in flight | Not built. A shaper's queue would look like a large window |
| **No shortage while one stream's `tcpi_delivery_rate` has lately been twice the mean of all**, unless packets are lost | Kept. Under a limit of each flow, all streams run at that limit |

Alternating four times, the last two beside 32 busy processes during the warm-up, the streams doubled in two runs without the rule, and in none with it. The slowest
exchange went from 3.08 to 2.91, and the costliest relay from 0.83 to 0.74 s/GB. The busy processes provoked no doubling: they only slowed the warm-up.
`--case policer --drop-udp` took 2.72 and 1.56 without the rule, and 2.82 and 1.69 with it, in one run each. The simulator reports no such rate, so only a unit test and real sockets cover the rule.

## The passes over the bytes

One thread, over 1 GiB in frames of 512 KiB, best of three, in s/GB. AES-GCM alone takes 0.084 from the L1 cache.

| Sender | | Receiver | |
| --- | --- | --- | --- |
| **CRC, then encryption** | 0.215 | **Decryption in place, then non-temporal stores** | 0.143 |
| Encryption without a CRC | 0.200 | … with stores of 512 bits | 0.148 |
| Both in parts of 4 KiB | 0.219 | … with `memcpy` | 0.201 |
| … with a prefetch of the next part | 0.176 | Decryption straight into the program's buffer | 0.158 |

One core reads about 9 GB/s from memory, whatever it does with the bytes. The prefetch would gain 2% of the total, and [lost on the EPYC](payload-cost.md).

## Control latency on saturated cores

The p99 is 100 to 500 ms, and all but 45 to 110 ms of it passes before the send: the busiest rank is still posting, at 6 µs of processor time for each `MPI_Isend`,
on a core that it shares with several bulk threads.

| Attempt | p50 without it, ms | With it | p99 | Kept |
| --- | --- | --- | --- | --- |
| The standard library's mutex for the engine, instead of `parking_lot`'s, which calls `sched_yield` 6,000 times for each GB | 31.4, 31.6 | 27.6, 27.6 | Within the noise | Yes. The processor time is the same |
| Slices of 100 µs for the control threads (`sched_setattr`) | 30.2, 30.9 | 26.0, 26.2 | The same | No: 6% more processor time |
| `SCHED_BATCH` for the ranks' bulk threads | | 28.8, 31.0 | The same | No |
| Nice 4 for all bulk threads | 29.6, 30.7 | 26.2, 26.3 | 87 and 106, against 97 and 201 | No. Beside ranks that spin in a native call, they would starve |

## The limit

**The targets of 1.10, and of 0.30, 0.22 and 0.25 s/GB, are not met on this processor.** The passes over the bytes alone take 0.35 at the sender, 0.23 at the first
relay and 0.29 at the receiver, and are now half of the total. A quarter of the sender's is the kernel clearing each page that it allocates (`init_on_alloc`). Most of the
remainder is the kernel's work for each packet of the emulated LAN and link, part of which a network card would do.

On an idle EPYC (Zen 3), alternating with `cc639cc`, commit `7f05122` took `kilometer` from 4.35–6.03 to 2.90–3.08 times the floor, and the relays from 1.2–1.6 to 0.6–1.0 s/GB.
That includes the new test for doubling the streams, and was not separated from it. **The control p99 rose from 318–612 to 816–913 ms**, probably because bulk threads now fill the cores while the ranks post.
Its ranks take 1.3 to 1.4 s/GB, twice the Xeon's. That machine was not profiled, but one cause is known: without AVX-512, AWS-LC 0.48 has no code for VAES. On the Xeon with
AVX-512 masked, its AES-GCM took 0.20 to 0.23 s/GB instead of 0.08. `ring` 0.17.14, which has VAES code for AVX2, took 0.13. It is [now used there](cost-of-each-byte.md).

Not built: `vmsplice` at the sender would save its copy, but a buffer would then be in use until the receiver's acknowledgment, and encrypting into such cold memory costs half the gain.

With `shared` attachment the sender took 1.18 instead of 0.63, and the exchange 1.6 times as long. The forwarder adds a copy, the clearing of its pages, and a Unix socket
with 64 KiB in each packet. The testbed's forwarders also share one user's pipe quota, and fall back to copying. A node of a large site carries a hundredth of that load.

With uneven pairs, `one-relay` stopped at 30 to 40 Gbps with 44% of 16 cores idle: it began at about 60, and then waited for the busiest rank, which has one connection and
one thread for each relay. With equal pairs it carried 60 Gbps, at 0.16 and 0.36 s/GB. Several connections to one relay remain to be built.
