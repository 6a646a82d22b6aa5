# Sharing `receive_buffer` between paths and peers

**Problem.** An independent, model-run stress test made `MPI_Gather` calls of 20 kB toward one rank, over 1 Gbps and 45 ms. After a cut of 10 s the job ran at 21 steps a
second instead of 780, and stayed there. 21 a second is one for each round trip, and a round trip of 15 ms gave 55.

During the cut the site-local senders had filled the root's `receive_buffer`. They refilled each byte that it freed, so every payload from the other site was deferred, and
was requested only by its own receive. The cache of deferred payloads kept the newest, which the root would need last.

**The general form.** A stored payload is acknowledged, so it cannot be evicted, and whoever refills freed room first keeps it. The reported case is one of three:

| Who holds the budget | Why the others got nothing |
| --- | --- |
| The other path | A short site-local payload may use part of the last eighth, so the use never fell below the wide area's limit |
| Another remote peer | A match requested only the deferred payloads of its own sender |
| Messages that the program does not receive yet | No room is freed at all |

## Options

| Option | Result |
| --- | --- |
| The same limit for both paths | The tester's patch passed its five cases. It removes the reserve for short site-local messages, and leaves the second and third case. Not built here |
| A fixed half for each path | A message of more than half could no longer be stored, which programs rely on. Not built |
| Read ahead into the cache, where a payload stays evictable | It needs a new notice, a cache for long payloads, and a rule for which read-ahead to evict. Each such rule that was considered thrashes with many senders. Not built |
| **S: each path leaves room for the other's deferred payloads, up to half** | Kept |
| **P: freed room goes to the peer with the least stored** | Kept |
| **R: the receive of a deferred payload reads two more ahead, into half of the reserve** | Kept. It alone covers the third case |
| **C: the cache keeps each peer's oldest deferred payload in a class of its own** | Kept. It saves only the first round trip of each peer, which adds up to 21 s with 480 peers |

S must lapse. A receiver may be blocked until a send completes that fits the free room, while the other path's payload never fits. So S applies only within a second of
the receive of a stored payload. R gives a peer at most four times the read-ahead room that is still free, so one peer takes 80%, 40 peers take 2.5% each, and nobody counts peers.

## Each change by itself

Steps a second at the end of one run of at most 12 s, with the first version of S. The machine was overloaded and the job had two cores, so only the orders of magnitude count.

| Changes | Gather of 20 kB, 2 + 2 ranks | Receives of 50 kB from 5 + 6 ranks |
| --- | --- | --- |
| None | 21 | 10 |
| S | 21 | 84 |
| P | 21 | 125 |
| R | 813 | 151 |
| C | 21 | 4 |
| All | 826 | 194 |

In virtual time (`backlog.rs`, 2,000 steps), each of three changes has a test that fails without it. Without R, 1,897 and 1,908 steps wait beside unreceived messages. Without S,
the wide area holds 16% of the budget, all of it in the reserve. Without P, a second peer has only 42 messages stored.

## What failed

- **S subtracted the other path's room from each payload's own limit.** That limit is higher for a short site-local payload, so the room that it left lay above the wide area's
  limit. The room is now left below the reserve.
- **S lapsed after two runs of the connection timer**, which was assumed to run every 500 ms. It runs whenever any connection needs it, so the site-local backlog could take the
  room that had accumulated for a long payload. The period is now measured.
- **A newly arriving payload took freed room before the older deferred ones**, although it is needed last. Each arrival now serves the deferred ones first.
- **Read-ahead took the room of short site-local payloads.** This was known, and was assumed to be rare. An independent, model-run test met it at once: beside a partly
  received backlog, 1,000 head-to-head `MPI_Send` calls took 3.1 s instead of 0.01 s. The site-local limits now do not count read-ahead.
- **S exempted site-local payloads below 4 KiB.** The same test had the same delay at 4,000 bytes, beside a site-local backlog of 20 kB messages. A payload is now exempt
  if it is shorter than every deferred one of its path, which needs no size limit.

That test ran 28 configurations with up to 24 ranks. Six that had collapsed ran 10 to 80 times faster, and none had wrong data or a hang.

## Cost and limits

- While a backlog is read ahead beside a full budget, the cache has half of its size.
- Resident memory exceeds the stored bytes, as it did before. At 128 MiB it had grown by 167, 181 and 199 MiB after 0.4, 2.1 and 5.6 GB; the cause was not traced.
- A payload above a sixteenth of `receive_buffer` is not read ahead. Beside a budget that is full of unreceived messages, each still costs a round trip.
- A site-local payload that waits for room costs two more atomic additions. Not timed.

## Credit and copies on the local path

Each sender asks for credit before its first message: 16 KiB to 4 MiB, its share of a quarter of the budget. Credit counts against the
budget, and is recalled when a payload needs its room; a paused sender returns it once it resumes. Beyond the budget, payload waits
at its sender, while other channels continue. Each doubling of a message's length leaves more of the budget free, unless the message could then never fit,
so unreceived fields of any size leave room for shorter messages.

A blocking
send that has made no progress for 5 ms completes by a copy within `send_buffer`; up to 128 KiB, it does so at once while the previous copy
waits. A non-blocking send of up to 4 KiB is copied if its envelope must wait.

On a full connection, short messages pass a long one by 64 KiB, and then share the connection with it equally.
