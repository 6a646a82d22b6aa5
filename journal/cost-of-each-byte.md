# The cost of each byte on AMD processors, and the state of each target

## Problem

After [long frames](long-frames.md), `farlink bench --case kilometer` took 2.1 times its floor at 3.1 CPU-seconds for each GB on an EPYC with Zen 4 cores, and
3.0 at 4.6 s/GB on Zen 3. The floor needs about 2.0 s/GB.

## The profile

`--case kilometer --rate 40Gbps --bytes 4GB --return-bytes 1.75GB --ranks 6 --pairs 25 --relays 1` on 8 cores of the Zen 4, with frame pointers, as a share of
Farlink's and the delay line's threads. **The hypervisor withheld a third of the time, and compilers shared the cores**, which inflates wake-ups and spin locks.
It includes the warm-up.

| Part | % |
| --- | --- |
| Sender: CRC 2.4, AES-GCM 4.7, clearing the socket's pages 3.4, copy into them 2.5 | 13.0 |
| First relay: copy out of the pipe 5.9, clearing 1.9, copy into the socket 1.6 | 9.4 |
| Receiver: copy out of the socket 5.3, AES-GCM 3.6, store 2.9 | 11.8 |
| The rest of the ranks' threads, of which page faults are 1.0 | 22.5 |
| The rest of the relays' threads. Of that, queueing packets for the delay line and waking it is 7.6, and the emulated LAN's bridge 2.7 | 32.8 |
| The delay line's threads | 10.6 |

Three guesses were wrong. The page faults of later exchanges cost only 1%. A rank's control thread has 18% because it carries the payload itself until
the rank reaches 400 MB/s. And in the runs below, the second relay cost as much as the first.

## Method

A build of the executable read each variant from the environment. On an idle Zen 3 machine of 32 cores, two runs at a time took 16 cores each:
`--case kilometer --rate 50Gbps --bytes 7GB --return-bytes 3GB --ranks 12 --pairs 100 --relays 2 --exchanges 3 --idle 400ms`. Each of 24 runs drew each variant at random, and a
least-squares fit gave each variant's own effect on the later exchanges. Frames stayed long in all runs, [even after a doubling](long-frames.md#a-doubling-of-the-streams-that-shortened-the-frames-for-good).
With eleven variants in 24 runs, **an effect below two standard errors may be chance.**

| Variant | Time ÷ floor | All stages, s/GB | Sender | Receiver | Each relay | Kept |
| --- | --- | --- | --- | --- | --- | --- |
| None, as fitted | 2.97 | 4.50 | 1.44 | 1.24 | 0.59 | |
| Standard error of each effect | 0.06–0.09 | 0.06–0.09 | 0.03 | 0.03 | 0.01 | |
| `ring` instead of AWS-LC for long payloads | −0.15 | −0.19 | −0.08 | −0.15 | +0.01 | Yes |
| A thread reuses the pooled buffer that it has released last | −0.19 | −0.19 | −0.08 | −0.03 | −0.03 | Yes |
| The copy toward BIG TCP in parts of 128 KiB with `MSG_MORE`, instead of 504 KiB | −0.08 | −0.18 | −0.06 | −0.07 | −0.02 | Yes, on weak evidence |
| Huge pages for the buffers of 2 MiB | +0.02 | +0.04 | +0.03 | +0.01 | 0.00 | No, although a quarter of the page faults went |
| Partial frames are read every 30 ms instead of 3 | −0.02 | −0.04 | −0.02 | 0.00 | 0.00 | No |
| Long frames from a third of the rate | −0.02 | −0.06 | −0.01 | −0.03 | 0.00 | No |
| Relays' heartbeats every 10 ms instead of 5 | −0.02 | −0.04 | −0.01 | +0.01 | −0.02 | No |
| One bulk thread for a rank instead of two | +0.21 | −0.07 | −0.07 | −0.05 | +0.02 | No: the busiest rank finishes later |
| `splice` instead of the copy toward BIG TCP; five runs, standard error 0.12 | +0.18 | +0.22 | −0.03 | −0.09 | +0.14 | No, as on the Xeon |
| Delay line: a thread with a packet due within 0.8 ms sleeps instead of polling | −0.12 | −0.12 | −0.06 | 0.00 | −0.03 | No: no gain in its own time (−0.01), and it delays lone packets |
| Delay line: half as many threads | −0.07 | −0.13 | +0.02 | 0.00 | +0.01 | No: within the noise |

**The cipher.** AWS-LC 0.48, the latest release, uses VAES only with AVX-512. `ring` 0.17.14 uses it with AVX2, but encrypts only a whole payload in place, so the sender first copies
it. `sealed/cipher.rs` selects `ring` only where a processor has VAES and VPCLMULQDQ without AVX-512. The ciphertext is the same. In `one-pair` with 4 GB, one run each, the sender fell from
0.84 to 0.66 s/GB, the receiver from 0.76 to 0.56, and the time from 2.72–2.81 to 2.22–2.23 times the floor.

**The CRC stays.** Without AVX-512, `crc-fast` combines the `crc32` instruction with PCLMULQDQ. The CRC checks a relay's conversion of the byte order, which the tag cannot, and
it [loads the cold buffer](payload-cost.md#the-senders-passes) for the cipher.

**The pool** gave each thread the buffer that any thread had released last, which was then probably in another core's cache. The measured variant kept one buffer
of each size in thread-local storage, outside the limit on idle bytes. The final one marks that buffer in the pool instead, so the limit holds.

**Together**, the final code alternated with its parent on a Zen 3 machine, in `kilometer` with half the bytes on all 32 cores. The hypervisor withheld 1 to 46% of the time, so the times
cannot be compared, and a third run of the parent timed out. The run with 1% took 2.61 to 2.64 times the floor.

| Later exchanges, s/GB | Withheld, % | All stages | Sender | Receiver |
| --- | --- | --- | --- | --- |
| Before | 40, 25 | 4.54, 4.22 | 1.39, 1.33 | 1.38, 1.26 |
| After | 46, 37, 1 | 4.51, 4.05, 3.95 | 1.27, 1.22, 1.22 | 1.21, 1.09, 1.09 |

## The forwarder's wake-ups

A TCP socket reports writability only after it was full. A Unix socket does so whenever its peer frees a packet, so each read by a rank or forwarder woke the other's thread.
The socket is now registered for writability only while it is full. With `--attachment shared --without-bbr`, each row is a pair of simultaneous runs, without and with that:

| Machine | All stages, s/GB | Sender | Receiver |
| --- | --- | --- | --- |
| Zen 4, 8 cores each, 35 to 41% withheld | 6.55, 5.76 | 1.72, 1.52 | 1.75, 1.64 |
| … swapped | 5.87, 5.31 | 1.44, 1.44 | 1.73, 1.50 |
| Zen 3, idle, 16 cores each | 6.75, 7.60 | 2.18, 2.67 | 2.06, 1.89 |
| … swapped | 6.25, 6.10 | 2.06, 2.07 | 1.85, 1.71 |

The receiver gains 6 to 13%. **No gain in time was shown.** In the third row the relays, which the change does not touch, also cost a third more; that run was not examined.

Long frames without BBR took that case from 6.93 to 5.95 s/GB, and from 4.6–5.1 to 4.3–4.6 times the floor, in one pair. They
[lose under rare loss](long-frames.md#options), so they now [depend on the windows and the losses](long-frames.md#long-frames-without-bbr).

## A later look, on Zen 5 and Zen 3

The bug fixes since `be13269d` did not clearly slow `kilometer`. Scaled to 12 cores of a busy Zen 5 (50 Gbps, 8 + 8 ranks, 8.6 GB), five alternating runs took 2.10 to 2.30 s/GB at that commit, and 2.21 to 2.40 at `9f049e24`.
The later one cost more in four of the five pairs, by 4% in the mean. The profiles showed no new cost, and the delay line rose as much.

| Part of the profile of `be13269d` | % |
| --- | --- |
| Passes over the bytes: the kernel's copies 14.5, clearing its pages 2.3, AES-GCM 8.9, CRC 3.1, the store 2.9 | 32 |
| The rest of the kernel's TCP, pipes and scheduling, with the emulated LAN | 40 |
| The rest of user space, in which no function has 1% | 20 |
| The delay line | 8 |

The passes are 0.7 s/GB there, which is the roofline. **No change was found for `kilometer` with BBR and `direct` attachment.** AWS-LC and `ring` have no newer release. `SCHED_BATCH` gained nothing (2.83 against 2.71 s/GB, one run each).
`vmsplice` at the sender is unsafe: a local receiver keeps the pages after TCP has acknowledged them. In six exchanges with a kill, a gateway's loss and a drain, the frames stayed long, so faults add no cost of that kind.

| Idle Zen 3, one run | s/GB | Processors busy | Least time ÷ floor on 32 cores | The aim allows, s/GB, at that share of busy time |
| --- | --- | --- | --- | --- |
| `kilometer`, half the bytes | 3.88 | 92% | 2.1 | 3.4 for 2.0 |
| `40-gbps` | 3.32 | 86% | 1.02 | 3.1 for 1.10 |

The polling ranks need a part of the processors too, so both aims are missed on that processor. The [forwarders](forwarder-arena.md) add more.

## The state of each target

| Target | Measured | Limit and profile | Attempts |
| --- | --- | --- | --- |
| 25 Gbps: 1.03 | 1.02–1.08 | On Zen 3, 15 GB at about 4 s/GB need 25 of 32 cores for the floor's 2.45 s, so the busiest rank is late. [Profile](#the-profile) | [Batched grants, a shorter queue](windows-that-follow-the-link.md#grants-two-changes-that-gained-nothing); [wake moderation](forwarding-cost.md#designs-that-lost) |
| 40 Gbps: 1.04 | 1.44–1.63 | 24 GB at that cost need 39 cores. The same profile | The same, and the variants above |
| 100 Gbps: 1.10 | 1.5–1.7 on the Xeon, 2.1 on Zen 4, 2.7–3.1 on Zen 3 | 43 GB on 32 cores allow 2.0 s/GB. The passes over the bytes alone take 0.9 on the [Xeon](long-frames.md#the-limit), and a third of the profile above | [Long frames, LTO, `splice`](long-frames.md#options); the variants above |
| … added by a kill, a silent loss, a drain: 0.15, 0.3, 0.05 s | [Simulated](windows-that-follow-the-link.md#a-relays-memory): 0.05, 0.12, 0.04 | **Open:** not measured with real processes, whose equal exchanges differ by more than that while processors are the limit | None |
| … control p99: 35 ms | 816–913 ms at `7f05122`; simulated 28 | The send waits for the rank's posting, on a shared core | [Four attempts](long-frames.md#control-latency-on-saturated-cores); the [post queue](post-queue.md) |
| … `shared`, without BBR: 1.15 | 4.0–6.2 in the case of 16 cores; simulated 1.01 | 6.1–7.6 s/GB. Rank and forwarder take 1.7–2.7 at each end, and frames have a third of the length. In a profile on Zen 4 they had 52%, of which the passes were 19, and no other function 1.5 | [Splicing in the forwarder](forwarding-cost.md#the-forwarder); its [wake-ups, and long frames](#the-forwarders-wake-ups) |
| … simulated loss of 1e-5 and 1e-3: 1.10 and 1.5 | [1.06 and 1.04](lossy-link-feedback.md#measurements), one seed; [1.17–1.33](long-frames.md#options) in `100gbps-rare-loss` | The simulator's TCP is loss-based | [Long frames, and a limit by the loss](long-frames.md#options) |
| Sender, relay, receiver: 0.30, 0.22, 0.25 s/GB | One pair on Zen 3: 0.66, 0.41, 0.56 | The [passes alone](long-frames.md#the-limit) take 0.35, 0.23 and 0.29 | [Ranks](payload-cost.md); [relays](forwarding-cost.md#designs-that-lost); the variants above |
| One relay: 100 Gbps on 4 cores | 44–46 Gbps | That allows 0.32 s/GB, and the second relay takes 0.36–0.41. [Profile](forwarding-cost.md#what-remains) | [Copying, wake moderation, BIG TCP on the LAN](forwarding-cost.md#designs-that-lost); long frames |
| One pair: 60 Gbps | 42 Gbps with `ring` and 34 without, one run of 4 GB each | The sender's four threads, one for each relay, carry at most 48 Gbps at 0.66 s/GB. [Profile](payload-cost.md#the-limit) | [A thread for each relay](payload-cost.md#one-pair); `ring`. Several connections to one relay are not built |

A pair with blocking sends carries 26 to 30 Gbps, which meets its target of 25.
