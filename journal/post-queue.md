# A queue for bursts of posts

**Problem.** After the [earlier work](small-message-cost.md), one pair carried 330,000 messages of 64 bytes a second. The posting thread and the progress thread
took turns at the engine's lock, so their times added up: a send took 2.4 to 2.8 µs to post, of which 1.5 to 1.9 were processor time. Callgrind counted about 5,000 instructions
for an `MPI_Isend` and 3,000 for its frame and acknowledgment, and 6,500 and 5,000 at the receiver. No function had a tenth of them.

**Design.** After 128 posts that are less than 20 µs apart on average, further ones go to a queue. Each holder of the engine's lock drains it, and a timer does every 0.25 ms, so a post makes no
system call. Any test, wait or other call drains and closes it. A lone operation therefore still reaches the engine within its posting call. So does a blocking send above 128 bytes, whose caller waits.
[Posting on busy cores](posting-on-busy-cores.md) has the later changes.

## Each change

One Open MPI pair, 500,000 requests, one relay a site on loopback, on 8 cores of a machine whose other cores compiled. Each row is one run, without its first exchange.

| Change | Messages a second | Sender: posting, progress thread (µs) | Receiver |
| --- | --- | --- | --- |
| None | 234,000 to 392,000 | 1.6 to 1.9, 1.1 to 2.9 | 1.4 to 3.4, 1.1 to 2.0 |
| The queue; no sink for short receives; one allocation instead of three for a stored payload; the matcher's index as linked lists. Not timed apart | 551,000 to 659,000 | 0.9 to 1.4, 1.3 to 1.6 | 1.4 to 1.5, 1.4 to 1.6 |
| Prefetches, one lock of the operations for a batch, and huge pages for long rings | 587,000 to 660,000 | 0.9 to 1.3, 1.3 to 1.7 | 1.5 to 1.6, 1.2 to 1.3 |
| `send_buffer` charged in blocks, and the send limit checked at each drain | 687,000 to 795,000 | 0.7 to 0.9, 1.2 to 1.4 | 1.3 to 1.5, 1.0 to 1.1 |

Before the last row, the two threads' shared counters took half of the samples in `Send::post_send`. mimalloc, preloaded at the second row, gave 681,000 to 738,000. It was not adopted, not even for small objects
alone: it had twice the page faults, and LeakSanitizer would probably report the blocks to which only its memory points.

The queue first served only ranks with 256 pending operations, so that any other receive of an arrived message was complete at once. A receiver that had fallen behind then never got it, and stayed at
250,000 a second. Now the tests drain the queue first, which gives the same result without that condition. The later exchanges of `message-rate` in Rust then took 0.95 to 0.97 s instead of 1.8 to 2.3, and those in C 0.79 to 0.85.

| Case, before that last change | Before | After | Target |
| --- | --- | --- | --- |
| `message-rate`, 8 cores: C; Fortran; Rust, in seconds | 1.32 to 1.68; 1.39 to 1.52; 2.0 to 2.1 | 0.73 to 1.02; 0.79 to 1.61; 0.9 to 2.3 | 0.67 |
| mpi4py on loopback, a second | 169,000 to 180,000 | 168,000 to 221,000 | |
| `relay-message-rate` with 6 + 6 ranks, 16 cores | 1.8 million | 2.5 million | 3 million |
| `broadcast-rate`, 16 cores, with `try_send` for short steps | 127,000 | 194,000 | 300,000 |
| A ping-pong on loopback, µs | 130 to 162 | 118 to 129 | |
| `small-fields` at half size, 16 cores: control p99 | 229 ms | 219 ms | 40 ms |

## What limits them

- *One pair.* The receiver's own thread takes 0.65 µs to post a request and as much to complete it. A quarter of that is `malloc` and `free`, and most of the rest cache misses in the four objects of a request.
- *Incast* is unchanged. One late receiver of 10 kB or 1 kB messages grew by 145 and 162 MiB instead of 144 and 167, with a `receive_buffer` of 128 MiB.
- *Broadcasts.* The rank that forwards at the second site never waits. It builds a schedule and an executor for each call, and `malloc` and `free` are its largest entries.
- *Small fields.* **Wrong guess:** that the lock made posting slow there. All cores are busy for the first 0.2 s, so moving work to another thread gains nothing. A post takes 1.6 µs of its thread: `malloc` 18%, the eager copies
  of a pair's first MiB 8%, the touch of the buffer's pages 7%, the table of handles 7%. The busiest rank posts 37,000 operations on a third of a core before its first control message. From 0.4 s on, the 95th percentile is 26 ms.
  40 ms would need about 0.15 µs a post. One object for a whole request, and no eager copies in a rank with thousands of pending operations, were not built.
