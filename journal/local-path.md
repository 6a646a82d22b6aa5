# The local path

## Problem

Ranks of one site must communicate with every relay dead, make progress while the application computes, cost almost
nothing when idle, and match Open MPI's shared-memory latency and bandwidth. A native MPI gets its latency by polling
without end, which 960 ranks on 32 cores cannot do.

The limit for a small message is one cache-line transfer. Open MPI's 8-byte time moved between two levels, 0.2 and
0.45 µs, presumably with the placement of the two virtual processors. For a large message, the limit is one core's copy.

All figures are from `examples/pair_benchmark.rs` and its C twin in `farlink-runtime`, on a 32-core virtual machine that
other work kept at a load average of 12 to 250. Versions ran alternately. Differences under 20% are within the noise.

## Decisions

| Choice | Rejected without building | Reason |
| --- | --- | --- |
| A ring for each pair | One queue for each receiver | A sender that is paused in mid-write would block all others |
| Two pipelined copies in 16 KiB records | `process_vm_readv` | It needs ptrace permission and contiguous buffers. Open MPI, which uses it, was slower here from 4 KiB up |
| The sender converts byte order | A layout in each record | The sender knows the peer's order, and the header stays 24 bytes |
| Each rank probes its successor and forwards failures | Heartbeats between all pairs | 230,000 connections at 480 ranks; and a wildcard receive depends on ranks that it has never talked to |
| Peers send wake-ups only while the receiver does not poll | A wake-up whenever the receiver is outside a wait | In a ping-pong, every answer would race with the next wait and cost a system call |

## Small messages

The first version beat Open MPI from 4 KiB up (1.9 against 4.2 µs; 15.0 against 3.9 GB/s at 256 KiB), but took 0.97 µs
for 8 bytes against 0.45. Each row adds one change. The 8-byte time is the best and the median of five runs; the
self-send is the processor time of one non-blocking send and its receive in one thread.

| Change | 8 bytes, µs | Self-send, ns |
| --- | --- | --- |
| First version | 0.75, 1.06 | 657 |
| Headers carry their position, so the producer need not clear the next line | 0.73, 1.30 | 627 |
| Blocking calls bypass requests, queues and the matcher (`direct.rs`) | 0.30, 0.57 | 730 (does not use the bypass) |
| The matcher tries the oldest receive first, and skips an empty index | 0.27, 0.48 | 598 |
| Inlining across crates; no failure lookups while there is no notice | 0.18, 0.48 | 590 |

The wrong guess was that cache traffic dominated. The second row removes a line transfer and gained nothing measurable;
it stayed because it is no longer than the code that it replaced. The self-send then showed 0.6 µs of pure processor
time, in a flat profile: two reference-counted requests, their locks, two clock reads and the matcher's trees. No single
item exceeded a quarter, so blocking calls now skip all of them, which halved the time. The last two rows are within the
noise of the third.

### Non-blocking calls

Their rate for 8 bytes was a third of Open MPI's. Each row adds one change. The self-send is three alternating runs of six
builds at once; the rate is three alternating runs of windows of 16 messages, on otherwise idle cores.

| Change | Self-send, ns | Million messages a second |
| --- | --- | --- |
| Before | 632, 633, 671 | 1.3, 1.4, 1.6 |
| The matcher indexes only entries beyond the newest 32 | 485, 524, 575 | 1.5, 1.6, 2.0 |
| A send that fits the ring returns a completed request; no fence for the notifier without sleepers | 419, 476, 482 | 1.6, 1.8, 2.1 |
| A pass reads up to 16 records while receives are posted | 416, 455, 481 | 1.8, 1.9, 2.1 |
| The only owner of a request takes its completion without a lock (`triomphe`) | 375, 414, 430 | 1.9, 2.0, 2.3 |
| Open MPI | | 4.6, 4.8, 4.9 |

The gap stays at a factor of two. Timing each phase of a window gave two limits, as medians for one message:

- Where a line transfer is cheap (8 bytes take 0.15 µs one way), the receiver's processor is the limit: 75 ns to post, and
  160 ns to match, complete and take. The profile is flat: an allocation, a clock read for `completed_at`, and about six
  atomic updates of 9 ns. Open MPI, without threads, needs none of them.
- Where it is expensive (0.5 µs), a send takes 280 ns instead of 120. The wake-up check's fence and the unlock wait for the
  line that the receiver polls, while Open MPI's store stays in the store buffer. Both are the price of a progress thread
  and of ranks that sleep.

| Attempt, not kept | Result |
| --- | --- |
| Creating the request between the ring's store and the fence | 1.9–2.3 million a second: no change |
| `prefetchw` of the fourth next record | The send falls to 150–230 ns, but the window only from 380–410 to 330–380 ns a message, and not at all where transfers are cheap. It needs assembly |
| The same, and the receiver does not poll for 30 pauses after a message, so that the sender keeps its lines | 310–370 ns, for a delay of every second message of a burst |
| Forced inlining and no padding in a posted receive, against store-forwarding stalls | Self-send 369, 414, 421 ns: no change |
| The progress thread checks every 8 ms instead of 1 ms during long polling | 1.9–2.3 million a second: no change |

## TCP: the spinning thread starved the reader

At first only the progress thread read TCP sockets. With each rank bound to one processor, as launchers do, the waiting
thread spun for 300 µs on the processor that the progress thread needed: 192 µs for 8 bytes, against Open MPI's 13.8.
The TCP sockets now have their own epoll instance. A polling thread checks it on every eighth pass, and the progress
thread watches it only while nobody polls: 13.9 µs. For the same reason a wait spins for only 2 µs when the local path
is unused, since the wide-area thread shares the processor too; that change was not measured by itself.

## Failure detection: a storm of probes

While no probe is answered, a rank doubles the number of successors that it probes, so that the ranks of a lost host
time out together. At first every failure notice also started a round at once, and so doubled the number. When 480
ranks in one process finalized and exited, they exhausted 20,000 descriptors. Now a failure starts a round only if no
probe is outstanding, and probing ends when the site has finished. The same finalize then took 0.9 s on 8 busy cores.

## Cuts: resumable streams

A TCP connection used to be the pair's only copy of the bytes in flight, so its end was a verdict. That gave three faults:
before Linux 6.15 (no `TCP_RTO_MAX_MS`) the backoff of up to 120 s outlasted a healed cut; with the option, a
retransmission interval of 1 s after ARP's 1 s exceeded the slack of 1.15 s (audit seed 198); and keepalive's ticks of a
second put the verdict on a cut between two hosts as late as 4 s after the timeout.

Now the stream outlives its sockets (`stream.rs`), and the kernel's abort after about 2 s only starts a redial.

| Choice | Rejected without building | Reason |
| --- | --- | --- |
| Each socket starts with an offset, and the reader skips duplicates | Offsets in the handshake, and one socket at a time | Both sides redial at once, which would need a tie-break. Now any socket may be added or closed |
| Kernel keepalive finds the silence, and `TCP_INFO` dates it | Heartbeats in the stream | They wake the process for each of up to 480 connections, and a starved peer would cause redials |
| An outage ends with the answer to a probe | It ends with a new socket | A network that drops only full-size packets would be redialed for ever |
| Two attempts for each address: the oldest, and one that is replaced every 100 ms | Every attempt runs until the kernel aborts it | 15 descriptors for each peer |

The verdict falls 1.5 s after the timeout, counted from the first missing answer. That is up to 1 s after the cut, so the
verdict is 1.5 to 2.5 s late, and the recovery needs at most 1.1 s. To make room for that slack, the number of probed
successors grows fourfold every 100 ms instead of twofold every 120 ms.

A review found four faults in the first version:

| Fault | Fix |
| --- | --- |
| A firewall's ICMP rejection gives `ECONNREFUSED`, so a redial during such a cut reported an exit | A refusal counts only if `tcpi_segs_in` shows a segment. `IP_RECVERR` needs a newer kernel for that. With 5 s of an `nft` reject rule, a pair failed before and continued afterwards |
| A closed socket stayed open in a forked child, whose kernel acknowledged bytes that nobody read | `shutdown` on drop |
| Another user could proxy a dial to a bridge address that every host has | The proof covers the acceptor's address, and an address of the own host is not dialed |
| A rank's own attempts counted toward the limit of accepted handshakes, and evicted them | Only accepted ones count |

## Large sites

Four things grew with the number of pairs: a table of 8 bytes for each rank in every rank; two finalize notices from each
rank to each, along a ring of N hops; one notice for each failed rank; and the searches of a cut-off rank, which asked for
N contacts every 100 ms. On real machines such a rank also kept its probes' connections, 507 descriptors instead of 35.

| Change | Rejected without building | Reason |
| --- | --- | --- |
| Summaries with at most 16 ranges, or else only the range around the sender | Batched exact sets | A random order of finalizing makes N ÷ 2 ranges in every rank |
| A pending receive subscribes to its source | Waiting for the summaries to converge | They converge only when all ranks finalize, which the receive prevents |
| A binomial tree beside the ring | The ring alone | 61,440 hops do not fit the 3 s. The ring still bridges dead ranks of the tree |
| At most 512 unanswered dials get an attempt in 100 ms, the nearest successor first | Declaring ranks failed without a probe | A lost rack would take the live ranks behind it along |

In a model of 61,440 `Membership`s that settle in random order over 30 steps, all finish within 32 further steps. A rank
sends at most 130 summaries instead of 122,880 notices, and holds at most about 110 ranges. The largest real site in which these
changes were tested had 192 ranks on six nodes. It survived a node's pause of 7.8 s with a timeout of 8 s, and reported a
node's loss in time (one run each).

## Contacts: a replicated table

A rank used to search a contact on first use, by asking the nearest rank that it knew. That failed if all 2 log₂ N ranks
that knew the peer had died and no relay was reachable, which broke the promise that local traffic needs no relay.

| Option | Outcome |
| --- | --- |
| Wait for the address as for an outage | That was already so. With every relay dead the address never comes |
| Ask further ranks | The knowledge is symmetric, so a rank whose contacts are dead has nobody to ask |
| The relays send the whole table | About 2 MB to each of 61,440 ranks, from one rank |
| The ranks flood the table along the ring and the tree, and the join waits for it | Chosen. It replaced the search and the handshake's queries, for about 35 bytes for each rank of the site |

If any two survivors must find each other without help, one of each pair must know the other, so no smaller state would do.

## Stalls of the detecting rank

The monitor used to add each of its own stalls to every running timeout. A rank that ran for two thirds of the time
therefore reported a failure after 15 minutes instead of 10, and each stall also restarted the expansion of the probes.
It missed stalls under 0.5 s, and those after which an answer was read before the timers ran. Now `failure_timeout` is
elapsed time, and only the 1.5 s of slack after it are running time.

## The simulation

It models streams, sockets and the kernel's aborts, and runs the production protocol. It does not run `state.rs`, the connector
or the rings. It found two faults.

### The loss of the rank that times another

Only a silent rank's predecessor timed it. If that rank was lost too, the timeout started again, and the error came up to
`failure_timeout` late: 40 of 2,000 seeds with successive losses. The checker was first relaxed to count from the last loss,
which hid a broken promise. It now counts from each rank's own loss again.

| Option | Outcome |
| --- | --- |
| Flood each silence, so that any rank can continue its timeout | Not built. Silences of 0.3 s are frequent on oversubscribed hosts, and each costs N messages. A lost retraction could cause a spurious verdict |
| Pass the time of the last answer to the next rank | Not built. That rank is usually on the same host, and a delayed message could shorten a timeout |
| Further observers in the tree | Not built. The ancestors of most ranks are on their own host |
| Probe the source of every pending receive | Not built. Up to N probes for each rank, and it covers neither wildcards nor later operations |
| After 100 ms of silence, ask eight backup observers to probe and time the rank | Chosen: 0 of 2,000 seeds |

A backup relies only on its own unanswered probe, so it needs no retraction, and a stale request costs one probe. Nothing is sent
while all ranks answer, and each silent rank costs at most eight further probes. Four backups are the nearest predecessors, which
are on other hosts under a cyclic placement; four are spread evenly, for a block placement.

A predecessor that is lost before it has asked leaves the rank to its own predecessor, one probe interval later. Two intervals, two
expansions and the 1.5 s of slack must fit into 3 s, so the interval fell from 500 to 250 ms. That follows from the arithmetic for
hosts of over 100 ranks, which the simulation does not reach. Without backups, the shorter interval alone left 39 of 2,000 seeds late.

Some bound remains with any fixed number of observers, because a rank that has not watched another cannot know how long it has been
silent. The timeout restarts only if all nine are lost before it ends. It also starts late, by up to 0.35 s each, if predecessors are lost one after
another, each before it has asked.

Two more ways to remove that bound were considered, and not built. The relays' verdict on a silent rank could end its local timeout, but a rank that has
lost its relays and then pauses briefly would be excluded from a site that still works. A flooded start of the silence needs a retraction, whose
loss causes the same false verdict. [Two later attempts](bug-loss-of-all-observers.md) were built and rejected.

### Finalize waited for a paused rank

Finalize waited until its last summaries were written. A rank that had settled and then paused for good was no longer timed once the
site had finished, so a full connection to it held its peer for ever (1 of 2,000 seeds with repeated stalls). The summaries are now
written only if they fit: every rank is settled by then, and loses nothing if it sees an exit instead.

## A cut that the relays cannot see

After a cut between two hosts, the relays still hear every rank, so `farlink status` called a Rust job healthy while its local operations
failed. The rank that detects the site's first timeout now publishes a verdict between itself and the silent rank. A verdict
against the whole job would have failed that rank's pairs with other sites, which still work.

## Ending a site

Under MPI, a site used to end only if its launcher ended it, or if a wide-area verdict came first and the lowest failed rank
was unreachable. Now the local path's first failure ends it. A program that handles errors cannot simply live on, because
nothing shows whether a thread waits in the native library. The first version ended it 2 s after a rank's exit, which took the
checkpoint from models under a launcher that keeps the survivors. Such a program now gets `failure_timeout`, the longest
time that keeps the bound on the errors of ranks that wait for it. Only in the creation of a communicator is the native
wait known, and that ends the site at once.
The exit goes through the native abort, because only the launcher can end a paused rank.

## Checks of the wake-up protocol

The 750 ms probe timer would hide a lost wake-up from ordinary tests, so the ring and the notifier run under loom. Each
of four mutations fails that test: removing the fence before the wake-up check, relaxing either release store, and not
clearing a stale header. For the hand-over between application and progress thread, which loom does not cover, four
ranks exchanged 120,000 messages with random pauses, polls and sleeps; the slowest round took 38 ms. That
program is not in the repository.

## The limits of connections

| | Same host | Different hosts |
| --- | --- | --- |
| Chosen when | Same kernel boot id and network namespace | Otherwise |
| Listens on | An abstract Unix socket with a random name | An ephemeral TCP port, on all addresses; closed if the site has one host |
| Data | Two rings in a `memfd`, passed over the socket | The socket, unencrypted |
| Memory for each pair | 2 × 512 KiB; less above 32 ranks a host, down to 2 × 16 KiB, or to fit a file size limit | At each end, up to 256 KiB of input and 1 MiB of unacknowledged output |

Memory is allocated as it is touched, and no file is created. A rank also connects to the next rank of its host, and within 0.25 s to the source of a pending receive. The contacts take about 35 bytes for each rank of the site. If failures
during the join interrupt their exchange, a rank asks through the relays.

A rank lists its addresses again when the first relay answers. If a network passes handshakes but no payload, peers try the addresses in turn, 100 ms apart. A rank needs two descriptors for each address while it dials. It prints a line if the hard
limit is too low, or if it cannot map the rings, and then retries as after a cut.

A wait spins for 300 µs without progress before it sleeps, or for
2 µs if the host has more ranks of the site than processors, or if it has not used the local path since it last slept.
While the application computes, the `farlink-local` thread takes over after about 2 ms. It blocks all signals.

## The rules of failure detection

A closed Unix socket shows an exit. The preceding rank's probe, every 250 ms, shows a pause or a lost host, and TCP keepalive, every second while a rank waits for the peer, a cut. Successive sockets that deliver nothing in one direction for `failure_timeout` + 5 s are a stall.

A child from `fork` does not keep the rank's sockets, so it hides no exit. A rank closes a socket after an unanswered keepalive or a second retransmission, and then dials every 100 ms, or 300 ms with more than four dials, and resumes the stream on the first
socket that connects, so TCP's backoff never delays the recovery. A firewall that rejects packets by ICMP is a cut too.
So is one that answers with TCP resets: they count as an exit only once `farlink exec` has reported it to a relay, or at the end of finalize.

After a socket that has delivered nothing, the next ones have a `TCP_MAXSEG` of 1,200. At least every 8 s, the rank then dials each address of its peer with a handshake
that needs full-size segments. The first that completes continues the stream.

Once its probe is 0.1 s late, or 0.5 s after other late answers, a rank times all ranks behind its successor as one range, and [searches](bounded-failure-detector.md) for the first that answers.
It also names the successor to eight backup observers, its four nearest predecessors and four ranks
spread over the site. Each probes it and searches by itself, so a timeout continues as long as one of the nine ranks does.

The rank that detects a failure forwards it along the ring and the tree, as one notice for each range of ranks. The failed rank's stored messages are discarded. The relays get the first timeout too, so `farlink status` reports it.

Any data from a rank ends its silence, also a handshake or part of a message, so a slow or lossy network is no failure.
A declared failure needs `failure_timeout` of silence, and then 1.5 s in which the detecting rank has run. Its own stalls do not count
toward those 1.5 s, and do not restart them. Meanwhile it probes up to 16 ranks spread over the site. If most are silent, it waits 2.2 s instead, so
that the smaller side of a cut is excluded before it can exclude others. If they answer late, it waits 1.2 s from then.
Before a declared failure of a stall, a rank exchanges 10 kB with those ranks, and waits 3 s longer unless half of them answer.

A saturated network can pass no data of one pair for many seconds. So a declared failure of silence waits, by at most 30 s, while the rank's kernel has
answered within 8 s, and one of these holds:

- The detecting rank sees congestion: a handshake advances after a retransmission, or a socket ends within seconds although it delivers full-size packets.
- A socket has failed or connected within 8 s, and the rank's host has sent data since.

A paused rank's kernel answers too, so each rank also probes the ranks of its own host in the same way, over shared memory. Those declared failures never wait.
A short-lived socket that delivers full-size packets also ends the stalls of that direction with all ranks of its host, and postpones those with other hosts by up to 30 s.

Finalize waits until the rank's messages have arrived and every live rank of the site has said the same. It reports a
local failure, and messages that their receiver finalized without receiving. The other sites wait for that outcome.
Under MPI, the ranks say so only once every rank of the job is finalizing, and monitor each other until all
[know](bug-death-in-native-finalize.md) that all have left the native `MPI_Finalize`. The progress of finalize spreads
along the same connections, in summaries of at most 16 ranges of ranks, at most every 5 ms.

## One pair against Open MPI

These figures precede the [short messages without a request](native-channel.md#measurements).

Two ranks on one host, each bound to a processor, against Open MPI 4.1.4 on the same processors. Each cell has two
alternating runs on idle cores of a 32-core AMD EPYC virtual machine.

| Message | One-way time, µs | Open MPI | Bandwidth, GB/s | Open MPI |
| --- | --- | --- | --- | --- |
| 8 B | 0.43, 0.44 | 0.44, 0.41 | 0.020, 0.019 | 0.039, 0.051 |
| 256 B | 0.46, 0.57 | 0.56, 0.50 | 0.63, 0.54 | 0.81, 0.97 |
| 4 KiB | 1.0, 1.2 | 4.3, 3.5 | 5.1, 5.1 | 1.7, 1.7 |
| 32 KiB | 3.4, 3.1 | 7.4, 7.4 | 13.9, 15.7 | 6.9, 7.2 |
| 256 KiB | 18, 17 | 38, 40 | 19.4, 18.8 | 9.9, 11.3 |
| 1 MiB | 62, 59 | 137, 156 | 15.3, 15.6 | 4.8, 4.5 |
| 16 MiB | 1,029, 1,003 | 3,221, 2,940 | 13.3, 12.2 | 3.9, 4.3 |

The time is that of blocking calls, and the bandwidth that of windows of 16 non-blocking ones. For messages of 256 bytes
or less, Open MPI's rate is 1.3 to 2.7 times higher; [Non-blocking calls](#non-blocking-calls) has the causes.
In one run over loopback TCP, 8 bytes took 9.7 µs and 16 MiB moved at 3.7 GB/s, against Open MPI's 7.7 µs and 3.9 GB/s. An idle
rank, both paths included, used 0.07% to 0.11% of a core in two runs, a third of it on the local path, with probes half as frequent.

For comparison, one pair at two sites, through two relays a site on loopback, carried 9.1 to 10.4 Gbps each way with
1.8 cores for each rank (one run of five exchanges, load average about 60). Give such a rank at least two processors.

In these commands, 28 and 29 are two idle processors:

```sh
cargo run --release -p farlink-runtime --example pair_benchmark -- shared 28 29   # also: tcp, self, relay, idle
mpicc -O2 -o pair_benchmark crates/farlink-runtime/examples/pair_benchmark.c
mpirun -np 2 --cpu-list 28,29 --bind-to cpu-list:ordered ./pair_benchmark
```
