# The processor cost of a small message

**Problem.** A 64-byte message cost its sender 13 µs, each relay 6 to 9 and its receiver 10. One pair carried 90,000 a second on
loopback, and a long stream of `MPI_Bcast` fell to 7,000.

**Method.** `perf` with the CPU clock, because the virtual machine has no counters. *Loopback* is one Open MPI pair with one relay
a site on four cores of a machine whose other cores compiled, with two batches of 4,096 or of 250,000 requests in flight. Each row is one or two
runs, and that load makes every cost up to twice that of an idle machine. *Idle* is `farlink bench` on 32 cores, with three exchanges a run.

## Each change

| Change | Loopback, messages a second | Sender, relay, receiver (µs) |
| --- | --- | --- |
| None, 4,096 requests | 52,000 | 20.3, 10.2, 11.4 |
| Batching | 155,000 to 177,000 | 5.3 to 6.7, 0.3 to 0.8, 5.2 to 6.4 |
| … with 250,000 requests | 99,000 to 108,000 | 9.6 to 10.3, 0.3, 8.3 to 9.7 |
| Short sends, rings, the receive queue, the handle hash, and the [new matcher](overtaking.md); 4,096 requests | 358,000 | 3.0, 0.6, 2.7 |
| … with 250,000 requests | 416,000 | 2.3, 0.7, 3.6 |

The changes of the fourth row were not timed one by one. The shares below are from the profile of the third.

**Batching** (`rank/send/batching.rs`). The posting thread wrote each message in its own frame, through two relays, and each frame had an acknowledgment.
Envelopes, acknowledgments and reports of a backlog now each have a bucket of 16 tokens. Output without a token waits for a quarter of
the time that its flood has lasted, at most 0.5 ms, or 2 ms for an acknowledgment. A timer ends the wait, so the last message needs no further call.
A flood has no copies after 64 messages. A ping-pong of 8 bytes went from 2,900 to 3,800 round trips a second with four tokens, because its acknowledgments now travel with the replies.

| Option | Result |
| --- | --- |
| Four tokens, and a wait of at least 50 µs | A burst of seven messages on a link of 0.4 ms took 0.43 to 0.87 ms instead of 0.26 to 0.52 (simulated medians, with timers up to 1 ms late) |
| Four tokens, no least wait | Still up to 0.83 ms. A short burst must not depend on a timer at all |
| An interval that doubles while batches are full | Not built: a program that alternates bursts and replies would stay at the longest interval |

**Short sends** (`rank/send/short.rs`). A send of up to 128 bytes took ten allocations. Its bytes are now part of its entry in the pair's ring, and
`try_send` completes it without a request or an event. A non-blocking one is now also copied while it waits for credit, within seven eighths of `send_buffer`.
The price is about 100 bytes more for each outstanding send of any length.

**Rings** (`SequenceMap`). With 250,000 requests nearly every entry of the profile was a cache miss; hash tables alone took 10% of the sender and 17% of the receiver.
Operations, outstanding messages and the bulk queue are now rings, and neighboring MPI handles have neighboring buckets. Open MPI's handles are kept for reuse.

**The receive queue.** With 256 pending operations, a receive that finds the engine's lock held is queued, and a holder posts it. Sends still take
the lock, because their posting call returns their errors. The lock and the clock are about 4% of a sender.

**mimalloc**, preloaded after the second row, gave 153,000 to 158,000 instead of 104,000 to 108,000 with 250,000 requests, and 202,000 instead of 177,000 with 4,096. It was not adopted,
because it [multiplies the page faults](rank-bytes.md) of a rank, and the sender's allocations could be removed instead.

## The control p99 of 480 + 480 ranks

With the Rust API it was 217 to 275 ms, and the last exchange was the slowest. The slow samples came in one burst, about 15 s after the start, in
which the control threads opened and closed netlink sockets. A notification about an interface made each of them look up the route of each connection, and
those calls share one lock of the kernel. A socket filter now drops the notifications about interfaces that have a carrier.
On 12 cores at 2 Gbps the p99 fell from 166 ms to 49 and 54.

**Wrong guess.** Something that accumulated from exchange to exchange.

## Idle machine

| Case | Result | Target |
| --- | --- | --- |
| `message-rate` | 353,000, 469,000 and 471,000 a second | 750,000 |
| `relay-message-rate` with 16 pairs | 1.6, 1.7 and 2.0 million a second | 3 million |
| … with its 144 pairs, on a contended host | 2.3, 1.4 and 1.3 million | |
| `broadcast-rate` | 110,000 to 135,000 a second | 300,000 |
| The Rust API, 480 + 480 ranks: control p99 | 37 ms (one run) | 40 |
| `coupled`: control p99 | 42 and 38 ms; median 27.3 | 30 |
| `480-ranks`: control p99 | 2,312 ms; median 55 (one run) | 50 |

**What limits them.**

- *One pair* uses 2.3 to 3.4 µs at each end. A receive still has five allocations: the MPI request, its operation, the endpoint's request, the buffer and
  the sink. `malloc` and `free` were 15% of the receiver, and the look-ups of handles 9%. One slab entry for all five was not built.
- *One relay* uses 0.5 to 0.7 µs a message over all its threads, since a flood takes the bulk lane. Sender and receiver together use 6 to 7 µs, and probably limit that case.
  A second control thread was not built. With one message between each of 100 × 100 pairs, 44% of the control thread is reads, writes and `epoll_wait`.
- *Broadcasts* are steady. One pair makes 270,000 a second on loopback. Each call builds a schedule, and each of its sends has a request and a waker.
- *`480-ranks`* is worse than the earlier 319 to 526 ms, and the cause is not known. In a second run, on a contended host, the p99 was 6.2 s, and that of the sends' lateness 6.0 s:
  some ranks begin seconds late. One candidate is the program's start message, from one rank to all others, which as a flood has no copies. With 180 + 180 ranks on 12 cores, the slowest 5% took up to 148 ms in the first 0.1 s of an exchange, and mostly 31 to 38 afterwards.
