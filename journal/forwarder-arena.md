# Shared memory between a rank and its forwarder

## Problem

`kilometer-shared` costs 6.5 CPU-seconds for each GB on a Zen 3, and `kilometer` 3.9. The case differs in two ways: it has forwarders, and [no BBR](long-frames.md#long-frames-without-bbr).

Counts of system calls on 12 cores of a Zen 5 showed about 170,000 for each GB, against 55,000, and three costs of the forwarder:

| Cost | Evidence |
| --- | --- |
| A Unix socket has no low-water mark, so it wakes its reader for parts of a frame | 4,400 `splice` calls of 41 KiB on average for each GB. With all processes under `SCHED_BATCH`, where a woken thread preempts none, one run fell from 4.30 to 3.69 s/GB, and `direct` did not gain |
| `splice` passes single pages on, so a long frame takes 2 MiB of the pipe quota, also in the first relay | With all 12 forwarders and 8 relays of one user, copies and their page faults were about an eighth of the profile. Separate machines do not share that quota |
| Each read was followed by a poll and an empty read | 8,500 empty reads and 10,000 empty polls for each GB |

## The empty reads

A short read now ends the reading, as for TCP, unless the peer has closed. Its own gain in time is below the noise, and was not measured apart.

## The arena, which was removed

The commit "Pass ciphertext between a rank and its forwarder in shared memory" gave each forwarder a `memfd` of 32 slots of 2 MiB, which its ranks mapped. The socket carried only a slot's index, and a
ciphertext took the old way if no slot was free. The forwarder needed no pipe, and a frame woke its reader once. The guess was a gain of 18 to 30%.

| Alternately; s/GB of all stages in the later exchanges | Without | With |
| --- | --- | --- |
| Idle Zen 3, `kilometer-shared` with half the bytes | 6.11, 6.70, 6.35 | 5.89, 5.97, 6.03 |
| … through the Rust API, the mean later exchange ÷ floor | 5.07, 4.95, 5.01 | 7.31, 4.90, 5.23 |
| 12 cores of a busy Zen 5, 16 + 16 ranks | 5.00, 5.95, 4.25, 4.33 | 5.19, 5.58, 4.80, 3.92 |

**It gained 7% of the processor time at best, and no time was shown.** The passes over the bytes stay as many: the forwarder's copy to or from TCP replaces that of the Unix socket, and the rank adds one in user space,
which was about 5% of the profile on the Zen 3. On saturated cores the frames also queue in the forwarder, so a part of them found no slot. The run with 7.31 was not examined.

Against that stood 480 lines, `unsafe` code, slots to reclaim from paused and killed ranks, and up to 48 MiB more in each rank's resident size. A node of a large site carries a hundredth of this load. The next commit removed it.

| Not built | Why |
| --- | --- |
| Encrypting and decrypting in the slot | It would save that copy, but put plaintext of unmatched messages into memory that the node shares, and hold slots for them |
| `pwrite` instead of a mapping in each rank | Writes to one `memfd` take its lock |
| A direct connection for a busy rank | It removes the whole cost, but also the bound on a relay's connections that `shared` promises |
| `SCHED_BATCH` for the bulk threads | Beside ranks that compute, each hop would wait for the end of a time slice |

## What stands in the way

**`kilometer-shared` misses its aim of 2.3 times the floor on a Zen 3**, where it takes about 5.0 through the Rust API with half the bytes. At 6.4 s/GB, 43 GB keep 32 cores busy for 8.6 s, or 3.5 floors; the aim allows 4.2 s/GB.
The ranks with their forwarders take 2.1 and 1.5 s/GB against 1.2 and 1.1, each relay 0.95 against 0.58, and the delay line 0.80 against 0.44. So half of the excess is outside the forwarders.
