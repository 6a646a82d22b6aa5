# A relay's processor time for each byte

## Problem

A relay took 0.69 to 0.82 CPU-seconds for each GB of `farlink bench --case kilometer`, against a roofline of 0.15 for `splice` and a target of 0.22.
The [delay line](delay-line.md) took 0.7 under Farlink and 0.23 under bare TCP. [relay-cpu.md](relay-cpu.md) has the earlier steps.

Figures marked *shared* are from 8 pinned cores of a 32-core EPYC virtual machine with AVX-512, whose other cores were compiling. Equal runs there
differ by up to 50%, so counts of events were more useful than times. Those runs have one relay a site, 6 + 6 ranks, and 3 GB of the kilometer case
one way. Figures marked *idle* are from otherwise idle 32-core virtual machines. Each figure is one run, unless two are given.

## What the counts showed

The profile was flat: no function had 9%, and all of user space 20%. The tracepoints `raw_syscalls:sys_enter`, `net:net_dev_xmit` and
`timer:hrtimer_expire_entry` showed more. A GB was about 2,000 frames, so short frames were not the cause, which had been the first guess.

**Nearly every data packet on the wide area had 69,698 bytes**, although the interface takes 512 KiB. That is 17 pages and the headers. `splice` passes a
socket single pages, which the kernel does not merge, and a packet holds 17 fragments. A copy fills fragments of 32 KiB. So `splice` made eight packets of a
frame, each with a pacing timer of BBR, an acknowledgment, and two passes through the delay line.

| For each GB | Before, with the warm-up's padding | With the copy | … and chunks of 504 KiB |
| --- | --- | --- | --- |
| Wide-area data packets | About 15,000 | 3,500 | 2,050 |
| Their acknowledgments | 10,200 | 3,000 | 2,100 |
| Pacing timers of TCP | 11,500 | 1,500 | Below 40 |
| `pipe2`, first and second relay | 2,200 and 2,300 | Below 40 and 120 | Below 40 and 70 |

## Changes

| Change | Reason |
| --- | --- |
| Pipes are reused, start with 16 slots and double when full | Creating, resizing and closing took 8 to 9% of a relay. The quota counts slots, and a frame in fragments of 32 KiB needs 32, not 256. So the same 48 MiB hold 384 frames instead of 48, and the copying fallback is rarer. A pipe that is idle for 0.5 s is closed |
| One `sendmsg` for the header, a ciphertext in memory and the record | Three calls before, also in ranks |
| The relay copies toward an interface with BIG TCP, just before the write | Above. A frame waits in its pipe, so the copy's buffer is in the cache. On an ordinary interface, 68 KiB fill a packet, and `splice` stays |
| The testbed's bridge calls no netfilter hooks | A switch's time is not the sender's. This is a correction of the testbed, not a gain of Farlink |
| Chunks have 504 KiB | The last 5 KiB of a frame of 512 KiB were a packet of their own, behind the pacing timer |
| The idle buffers follow the relay's budget | They were limited to 16 MiB, and the fallback faulted fresh pages |

| *Shared*, two runs each | First relay, s/GB | Second relay | Delay line |
| --- | --- | --- | --- |
| Before, at 12 and 20 Gbps, with `perf` running | 0.58, 0.65 | 0.63, 0.69 | 0.50, 0.61 |
| After, without the sleeps and the pacer's interval | 0.36, 0.37 | 0.49, 0.51 | 0.26, 0.27 |
| After, in another series, with moderation (below) | 0.34, 0.43 | 0.43, 0.52 | 0.26, 0.35 |
| … without the copy toward BIG TCP | 0.43, 0.53 | 0.54, 0.61 | 0.46, 0.51 |
| … reading from the LAN into memory instead of a pipe | 0.33, 0.35 | 0.47, 0.48 | 0.24, 0.27 |
| … with chunks of 512 KiB | 0.35, 0.38 | 0.45, 0.50 | 0.24, 0.28 |

The first row is not from an alternating series, and carried more control messages. Only the copy's own gain exceeds the noise. The gains of the pipes and of
`sendmsg` were not timed apart. Reading into memory is as fast here, but passes each byte through main memory twice more, and needs buffers for the whole queue.

## What remains

**The targets of 0.22 s/GB and of 100 Gbps on 4 cores are not met.** Both idle machines that were available lacked AVX-512, and the host of the second withheld
its processors for up to 300 s in a minute. There `one-relay` carried 20 Gbps at 0.51 and 0.84 s/GB, while each rank's side took over 1.1.

| Share of a relay (*shared*) | First relay | Second relay |
| --- | --- | --- |
| The write of the frame, with the emulated network and the receiver's TCP, which run inside it | 25% | 40% |
| The copy out of the pipe | 19% | |
| The read of the frame | 15% | 14% |
| Grants, acknowledgments and heartbeats in the kernel | 10% | 7% |
| User space; no function has 2% | 22% | 23% |

The second relay sends 16,000 packets of 64 KiB for each GB through a veth pair and a bridge. At about 10 µs each, that alone is 0.15 s/GB, part of which a
network card would take over. The control thread is 15% of either relay at 2 GB/s.

## Designs that lost

| Design | Result |
| --- | --- |
| Copying in both relays, which needs no pipes | *Idle*, without AVX-512: 1.00 to 1.04 s/GB in the first site's relays, against 0.66 to 0.70. The kernel's copy was the largest entry of that machine's profile |
| Wake moderation: a loaded bulk worker slept for the rest of 0.5 ms, later of 1 ms, and the pacer's timer ran at most once a millisecond (`eb4cecc`; `1c58107` removed the sleeps) | The guess was that three wake-ups for a frame were the main cost. *Shared*, with and without: 0.35 and 0.36 s/GB in the first relay, 0.48 and 0.50 in the second. *Idle*: 1.13 and 1.18 at 10 Gbps. But on the starved host, `25-gbps` took 1.50 and 1.22 times the floor, and `one-relay` carried 11 and 20 Gbps. A sleeping thread probably gets its processor back late. The two parts were separated only on the shared machine, where neither showed |
| Frames of 1,000 and 2,048 KiB | *Idle*: relays 0.59 to 0.67 and 0.66 to 0.70, against 0.66 to 0.70. All stages together took 5.15 and 5.81 s/GB, against 5.26, and control p99 doubled. *Shared*, the first relay fell from 0.36 to 0.28, and the total did not change |
| BIG TCP on the testbed's LAN | *Idle*: relays 0.66 to 0.70, against 0.72 to 0.80. *Shared*: all stages 2.21, against 2.27. A cluster's LAN has packets of 64 KiB by default, so it would only flatter the benchmark |

The pacer's interval of 1 ms stays, although no gain of its own was measured, and it may have had a part in the loss on the starved host. Without it, seed 2 of
`default_settings_fill_100_gbps` and of `three_relays_keep_100_gbps_after_a_drain` exceeded the floor by 120 and 101 ms, and failed. The cause was not found.

Not built: `MSG_ZEROCOPY` merges the fragments of huge pages, but local delivery copies them anyway. Leaving a frame in the rank's socket until a
stream can take it saves one `splice` of about 5%, and would hold the rank's reports behind it.

## The forwarder

A rank copied each frame twice for the Unix socket, and the forwarder copied it out, encrypted or decrypted it, and copied it again, on one thread. Now the
Unix socket carries the same sections as TCP, between records without encryption. The rank seals, and the forwarder splices like a relay. It blocks `SIGPIPE`
on its threads, because `splice` has no `MSG_NOSIGNAL`. Under load it starts a thread for each relay.

`kilometer-shared` had one forwarder for a site's 24 ranks. It now has one for four.

| *Shared*, 8 + 8 ranks, two relays a site, BBR | Gbps | Sender, s/GB | Receiver, s/GB |
| --- | --- | --- | --- |
| Before all changes of this page, one forwarder a site | 4.8 | 2.01 | 1.71 |
| After, two forwarders a site, each still with one bulk thread | 10.6, 11.0 | 1.15, 1.21 | 0.90, 0.94 |
| After, `direct` attachment | 16.5 | 0.78 | 0.61 |

The ranks' figures include the forwarder, which therefore adds 0.3 to 0.4 s/GB at each end. Its largest entry is `splice` to the Unix socket, which
sends 64 KiB at a time and wakes the rank for each. Shared memory between rank and forwarder would remove that hop; it was not built.

## A relay's descriptors, pipes and threads

A relay raises its soft limit on open files, and refuses to start if the hard limit is below 2 for each rank of its site,
400 for each relay of another site (272 with four relays a site, and 208 from eight on), and 1,088: 2,848 for 480 ranks and two peers. With `shared` [attachment](../docs/scale.md), at most
4,096 ranks count. `bulk_transport = "tcp"` saves 128 for each peer, and 512.
A relay or forwarder also uses pipes of up to 48 MiB in all, on at most an eighth of its descriptors, and closes them when they are idle. If
`fs.pipe-max-size` or `fs.pipe-user-pages-soft` allow no further pipe, it copies the payload. It also copies toward a wide-area interface
with BIG TCP (a `gso_ipv4_max_size`, or for IPv6 `gso_max_size`, of 256 KiB or more), because only copied packets reach that size.

Beside the `--threads` of bulk connections, control connections and handshakes have one thread each.
