# What a payload costs its sender and its receiver

## Problem

In the kilometer-scale case, sender and receiver took 1.9 and 1.5 CPU-seconds for each GB. The targets were 0.30 and 0.25.

All figures are from a 32-core EPYC virtual machine with VAES, on 8 to 16 reserved cores. **Its other cores ran compilers and
tests at a load average of 50 to 190**, so equal runs differ by 20%, and each figure is one run. The scaled case is
`bench --case kilometer --rate 15Gbps --bytes 2GB --return-bytes 0.85GB --ranks 6 --pairs 25 --relays 2`, profiled in its
later exchanges. There, sender and receiver took 0.97 and 0.72. For a GB that is sent once and received once:

| Part | s/GB |
| --- | --- |
| The benchmark's own sleeps and loops, which the report does not count | 0.14 |
| MPI calls, of which idle polls are 0.06; the report now states those | 0.22 |
| Library threads: system calls without their copies, and soft interrupts | 0.48 |
| … the kernel's copies, and clearing the sockets' pages | 0.17 |
| … AES-GCM | 0.19 |
| … copies in user space | 0.20 |
| … CRC | 0.05 |
| … page faults | 0.05 |
| … the engine and the allocator | 0.39 |

So polling was not the cause, and the passes over the bytes were less than half.

## The sender's passes

A loop over 512 MiB in frames of 512 KiB, in s/GB. AES-GCM alone takes 0.05 to 0.08 from the cache, and the CRC 0.02.

| Passes | First loop | Second loop |
| --- | --- | --- |
| Copy and CRC, then encrypt into a second buffer, as before | 0.14–0.18 | |
| Copy and CRC, then encrypt in place | 0.17 | 0.13 |
| Encrypt straight from the buffer, **without** a CRC | 0.17 | |
| **CRC, then encrypt straight from the buffer** | 0.14 | 0.09–0.10 |
| Parts of 2 to 16 KiB with a tag each, and a prefetch of the next part | | 0.10–0.19 |

- **Dropping the sender's CRC was the wrong guess.** The cipher reads cold memory slowly, and the CRC is the cheapest way
  to load it. So the CRC stays, and a relay that converts the byte order is checked as before.
- A frame gathers several messages, and `aws-lc-rs` encrypts only contiguous plaintext. `sealed/cipher.rs` therefore calls the
  incremental interface of the same library. Strided data is packed and then encrypted in place.
- In the profile of one pair, the sender's passes fell from 0.18 to 0.14–0.17.
- Keys cost 0.002, so each frame keeps its own random key.

## The receiver's passes

The receiver skips the CRC if it has opened the sender's own seal: 0.02. The metadata names that seal by four bytes of its tag,
and has the sender's byte order. A flag in the header would not do, because it would survive a relay that exchanges two
payloads or omits a conversion. Decrypting and storing in parts of 2 to 16 KiB gained nothing (0.12–0.22 against 0.13), and
512-bit non-temporal stores gained 0.006. Neither was kept.

## Copies of messages

Every non-blocking message of up to 16 MiB was copied after its last chunk, so that its send completed half a round trip
sooner. With medium messages that was a second pass over nearly every byte. The copy is now postponed while the pair has a
backlog: `memmove` fell from 0.14 to 0.045, with the direct encryption.

The first version copied whatever was unacknowledged at the end. That left 53,000 of 64,000 page faults an exchange, because the
bytes in flight exceed the pool. Once a backlog has outlasted an acknowledgment, only its last half round trip is copied, up to
12 MiB a rank. A short transfer is still copied whole, because a program with a small window of sends depends on that.

## Blocking sends

A send that did not fit `send_buffer` waited for its own acknowledgment, so the pipeline drained in every round trip. It is now
copied when a sixteenth is free; resuming at every acknowledgment would leave all copies to the progress threads.

A larger buffer for every rank would let each copy its whole exchange into fresh memory. Instead, only copies that are
**already transmitted** leave the 64 MiB, so a rank's memory follows its own rate. Their limit follows the link, and is
zero up to 12 Gbps at 45 ms. The pool keeps these buffers for one to two minutes.

| `one-pair-blocking`, 1.5 GB | Gbps |
| --- | --- |
| Before | 6.7 |
| Resumption, and copies in flight | 14.7 on 12 cores; 16.4 on 16 |
| With the next section's last three changes | 32.8 on 16 |

## One pair

| Change | Effect |
| --- | --- |
| One bulk thread for each relay; a busy thread starts the next | None at first: 20 against 23 Gbps on 12 cores, and 27 on 16 |
| Frames that a thread writes through count as its load | The sender had stayed on two threads, which were 75% busy. Now four share the work equally |
| Only a growing demand wakes the bulk connections; threads share a send buffer and a receive buffer | Not measured apart. Before, every frame and acknowledgment woke all bulk connections |

With all of them, three runs on 16 cores gave 22, 29 and 39 Gbps, against the target of 60. The last had 11 cores busy, at 2.3 s/GB for
all stages, and each rank thread was about 55% busy. The bulk workers' wake moderation was suspected, but a run without it gave 31.

Several connections to one relay were not built. With two relays a pair therefore has two threads at each end, which at
0.5 s/GB limits it to about 32 Gbps.

## Compression

With model fields at 100 Gbps on 12 cores (1.5 GB out, 0.6 GB back), an exchange took 1.34–1.39 s, and 0.63–0.72 s without
compression. Short of processors, the rate estimate falls and frames queue. That started the encoders, which lowered the
estimate further, so they always seemed to be ahead of the link. Above 12 Gbps the comparison now uses the link's peak capacity, and a queue
counts only after the link has been full for 0.3 s. On 16 cores the exchange then took 0.54–0.62 s against 0.51–0.58.
At 5 Gbps with 16 + 16 ranks, 38% were saved before and after. The cost: after a fast link has halved, compression can stay off for 20 s of transfers.

## Computing ranks

`kilometer-lagged`, scaled to 2 + 2 ranks on 8 cores with 2 s of computation, lost 35% before these changes
and 25% after them, together with those to relays and posting. A rank's other threads used 0.86 and 0.65 s.

## The limit

**Both targets are missed.** For one pair, the sender takes 0.45–0.58 and the receiver 0.42–0.57:

| s/GB | Sender | Receiver |
| --- | --- | --- |
| The program's buffer, which is in no cache | 0.06 | 0.06 |
| AES-GCM | 0.08–0.10 | 0.07 |
| The kernel's copy, and clearing its pages | 0.06 | 0.09 |
| TCP, with the other end's input in soft interrupts | 0.16–0.18 | 0.07 |
| Writing an acknowledgment and a report for each frame | | 0.05 |

The whole case was not run on an idle machine. The first three rows alone are 0.21 and 0.22 here, and TCP adds 0.17 and 0.07. What remains to try is to confirm several frames
with one report, and to encrypt into the socket in parts that stay in the cache.
