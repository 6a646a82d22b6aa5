# The CPU cost of forwarding

One relay must carry 10 Gbps each way when its sibling dies: 2.5 GB/s read, decrypted, encrypted and written. One rank
must carry as much in the one-pair workload. The aim was 2 to 3 cores for the relay, or about 1 CPU-second per GB.

All figures are from a 32-core EPYC virtual machine with a load average of 50 to 290 from unrelated work. Exchange times
mean nothing at that load, so the measure is CPU time from `/proc`, averaged over the relays. Six runs of one binary
spread by 2% (10.29 to 10.52 s).

## Design

One engine sits behind one mutex. Worker threads own connections, and take the lock once between a read and a write;
system calls, TLS and frame decoding run outside it. Scratch buffers belong to threads, so an idle connection holds
4.5 KB (resident growth over 2,000 connections, both ends, each used once). Control connections, and handshakes, have a
thread each in a relay. The engine's timer is a `timerfd`, because pacing needs less than `epoll_wait`'s millisecond.

## Roofline and profile

For each forwarded GB: two AES-GCM passes at 10.9 GB/s (0.18 s) and two kernel copies at 8 GB/s (0.25 s), so 0.43 s
before any TCP work. `farlink bench --ranks 48 --relays 1 --exchanges 4 --max-rate 10Gbps` used 36 s for 24 GB:
**1.5 s per GB, or 3.7 cores at full rate**. That misses the aim.

| Share | Where |
| --- | --- |
| about 22% | `sendto` on bulk threads, half of it the emulated network's receive path, which runs inside the call |
| about 13% | `recvfrom` on bulk threads |
| 16% | The control thread, mostly one `sendto` for each grant, receipt and heartbeat |
| 12% | AES-GCM |
| 12% | `memmove`: rustls copies twice to encrypt and once to decrypt, and the frame decoder once |
| about 10% | Preemption and interrupts |
| 2.5% | `malloc` and `free`, mostly one for each TLS record |

The first guess was contention on the engine's lock. It was wrong: waiting for the lock is about 1%, and no engine
function reaches 1%.

## Options

`farlink bench --ranks 8 --pairs 32 --relays 1 --exchanges 3 --rate 3Gbps --max-rate 3Gbps --bytes 900MB`, each change by
itself, in alternating runs. The lower rate has smaller chunks and the same heartbeats, so it costs more per GB.

| Change | CPU-seconds a relay | Gain | Decision |
| --- | --- | --- | --- |
| None (4 bulk threads) | 10.82, 11.47, 10.76 | | |
| 2 bulk threads | 9.44, 9.73, 9.72 | 13% | `--threads 2` |
| 1 bulk thread | 8.36, 8.68, 8.21 | 24% | `--threads 1` |
| A record layer of our own, encrypting out of place | 12.90 (a 19 s stall), 10.30, 10.11 | 8% without the stalled run | Removed |
| `TCP_NOTSENT_LOWAT` of 1 MiB instead of 256 KiB | 11.25, 11.59, 9.91 | None | Not kept |
| `SO_RCVLOWAT` set to the rest of the frame | 9.29, 9.04, 9.11, against 9.66, 9.88, 9.61 on a later commit | 6% | Not kept |

- **Threads.** Fewer threads wake each other less (55,000 context switches instead of 110,000). The default stays at 4,
  because the bulk threads of a lone relay needed 3 cores at 10 Gbps, and a saturated relay costs more than 13% of CPU.
- **Record layer** (commit `da48bd3`, removed by `2852196`). It takes the traffic keys from rustls after the handshake,
  and saves three of the four copies. That is too little for owning nonces and key updates. The cause of its one stalled
  run was not found.
- **`SO_RCVLOWAT`** hides partial frames from the engine, which are its evidence of progress when a link suddenly slows.
  That risk is not worth 6%.

What remains is the control thread's one system call for each small frame, and rustls's copies.

## Frames, not bytes

At 480 + 480 ranks the machine's cores limited the exchange, and a profile of the whole machine showed why. Copying and
encryption were a sixth of the time. Most of the rest was wake-ups and the system calls of small frames: a chunk of
256 KiB caused a grant, a report, and a receipt in two copies on each of three hops, and nearly each woke a process with
cold caches. Each relay's control thread was up to three quarters busy at half the link rate.

| Change | Control frames in the relays for each exchange | Exchanges ÷ floor |
| --- | --- | --- |
| Before, other work on the machine | 135,000 | 1.74–1.95 |
| One copy of a receipt, and frames of 1 MiB, the same load | 47,000 | 1.22–1.70 |
| The same, with the benchmark's scheduling weight raised | 46,000 | First 1.15, then 1.016 |
| Frames of 512 KiB, likewise | 59,000 | First 1.08, then 1.016 |

The first two changes were timed together. With the receipts' change and 256 KiB frames, under the same load as its
neighbor of 1 MiB, the first two exchanges took 1.48 and 1.42 against 1.66 and 1.43: the receipts are most of the gain.

- **Frames of 1 MiB** (commit `cc051bb`) made each rank touch 4 MB of new buffers, and those page faults cost the first
  exchange 0.3 s. They also let a relay exceed its memory bound (311 MiB), because an expired grant freed its part of the
  budget although its frame still came. An expired grant now counts for a further 400 ms.
- **Long payloads are encrypted 256 KiB at a time**, so a larger frame neither leaves the L2 cache nor delays a control
  frame on a rank's single thread.
- **A single receipt** can be lost with a relay. Ranks send two copies for a second after any sign of failure, and the
  rest costs a resend.

## Ranks: threads on demand

With `--ranks 1 --shape one-pair`, a rank's single thread used 8.7, 10.0 and 11.9 s for 9 GB each way: 1.0 to 1.3 s per
GB, where 10 Gbps allows 0.8. With two bulk threads, each used 4.4 to 4.7 s (0.5 s per GB), and all threads together 10.7
and 12.3 s. Most ranks never need them, so a rank starts its two bulk threads only when it moves 400 MB/s (a thread that shared its core never
reached the first threshold, 800 MB/s), and hands its
bulk connections over. A rank that is bound to one core never does. The gain in exchange time is not measured: on this
machine both variants were limited by drops while the rank was descheduled.

Through MPI, `--shape one-pair` once took 1.36 to 1.42 times the floor, while the Rust API took 1.02. The same code took
1.023 on another virtual machine of that size, as did two runs of a later commit, so the cause was not found. Payloads are
copied and checksummed under the rank's one lock, which makes slower memory the first suspect.

## Entropy

A process that made one TLS connection used 52 ms of CPU, against 3 ms without the connection. AWS-LC seeds its generator
from CPU jitter by default: 49 ms in each of 960 ranks, and before a restarted relay's first handshake.

| Option | Result |
| --- | --- |
| `AWS_LC_SYS_NO_JITTER_ENTROPY=1` in `.cargo/config.toml` | 5.4 ms, but Cargo reads that file only in a checkout: `cargo install --git` and users of the library kept the 52 ms |
| `ring` instead of AWS-LC | No jitter source, but AES-128-GCM on 16 KiB records runs at 4.8 GB/s instead of 8.6 GB/s |
| **The kernel's generator for the two things that rustls draws: handshake randoms and X25519 keys** | Chosen: AWS-LC's generator is never seeded, however the crate is built |

## What the rest costs

A later profile of 48 + 48 ranks at 10 Gbps with two relays a site, 1.9 s per GB. The target of two cores for 10 Gbps each
way is 0.8 s per GB.

| Share | s per GB | Where |
| --- | --- | --- |
| 22% | 0.43 | Sleeping and waking threads, which is slow on a virtual machine |
| 17% | 0.33 | Soft interrupts, two thirds of them the emulated LAN's receive path, which a real gateway does not run |
| 12% | 0.23 | `memmove` in rustls and the frame decoder |
| 11% | 0.20 | AES-GCM |
| 8% | 0.16 | The kernel's two copies |
| 30% | 0.58 | TCP, allocation and the engine; no function reaches 3% |

The first two overlap by the wake-ups of local receivers. Encryption, copies and TCP alone exceed the target, so it needs
kernel TLS, which this kernel lacks, or zero-copy sockets. Further attempts, on a slower machine (2.7 s per GB):

| Attempt | Result | Decision |
| --- | --- | --- |
| Bulk threads wait 0.4 or 1 ms between wake-ups | 2.74 and 2.73 s per GB, against 2.75 | Removed |
| 2 bulk threads | 2.43 s per GB, but 1.45 times the floor instead of 1.11 | |
| 40% fewer streams | 2.68 s per GB, against 2.69 | Removed |

**A drain** costs what the remaining relay lacks in processor time, since it then carries the whole link. On that machine,
an exchange with a drain of 1.5 s took 0.03 to 0.17 floors longer than the one before with 4 bulk threads, and −0.04 to 0.05
with 8 (three alternating runs). But 8 threads take cores from the ranks here: control p99 rose from 36–39 ms to 78–98. The
default stays at 4; `--threads 8` suits a gateway that has the cores.

## Rooflines

| Resource | Limit | Measured |
| --- | --- | --- |
| Link | 2.447 s for 3 GB at MTU 9000, 2.572 s at MTU 1500 | `docs/performance.md` |
| A gateway core | 0.43 s per GB, above | 1.5 to 2.0 |
| A rank core | One AES-GCM pass (0.09), one CRC (0.02), one copy in the library and one in the kernel (0.25): 0.36 s per GB | 0.5 |
| Message rate | 8 KB fields fill the link with 150,000 messages a second each way; a frame holds up to 512 | The link limits it |
