# Short messages overtake a backlog

Two later entries change this design: [longer messages and bursts](bug-control-message-behind-fields.md), and [the waits of probes](bug-wildcard-waits-for-overtaken-messages.md).

**Problem.** A pair's messages matched in one sequence, so a control message waited for the envelopes and the credit of every earlier
message, whatever its tag. Beside 366,000 small fields its 99th percentile was 1.9 s in the simulator, which has no processor time. A flood of
short messages had the opposite limit: the control window of 256 KiB allowed one pair 71,000 messages a second.

All figures without another note are simulated: 48 + 48 ranks, 10 Gbps, 45 ms.

## Options

| Design | Control p99 beside small fields | Decision |
| --- | --- | --- |
| One sequence | 1,894 ms | |
| Keep the order, with unlimited credit, so that envelopes never wait for it | About 150 ms, in an earlier prototype | Rejected. The first control message of a pair still carries megabytes of envelopes through TCP's slow start, and the receiver must match them all first: 150,000 for the busiest pair. It also gives up the envelope limit |
| A sequence for each tag | Not built | Rejected. `MPI_ANY_TAG` needs the pair's order anyway, and a stream of collectives has a new tag for each call |
| Match early only if every skipped message already has a receive | Not built | Rejected. No probe would ever wait, but a program that receives its fields one by one would gain nothing |
| **Overtaking, with the skipped channels in the header** | 62 ms | Chosen |
| … and [long control frames on one connection](control-lane-bursts.md) | 28.5 ms, with the exchange at 1.02 times the floor | Chosen |

Through MPI, with 8 + 8 ranks at 2 Gbps on 12 cores of a busy machine, one run each gave 341 ms instead of 606. The protocol's part is gone there, but the ranks post for half a second before they
send or probe anything: on 8 cores, the p99 was 599 ms, and that of the sends' own lateness 468 ms. The fields of `kilometer`, 30 GB at 100 Gbps, have a simulated p99 of 27.7 ms.

## The design

A channel is a context and a tag. An inline message overtakes if its pair has a backlog (64 unacknowledged envelopes, or no credit) and its channel has none.
It leaves at once and alone, from a separate credit of 256 messages. Its header has three fields:

- An **index**. Overtaking messages keep their order among themselves, which orders each channel without state for each tag.
- A **start**. The earlier envelopes, which include the channel's last ordinary one, must have arrived.
- The **channels** that it skips: exactly for up to 16 ranges, and otherwise as one range on each side of its own.

The receiver gives such an *early* message to the first receive that selects it, unless that receive's wildcard tag may select a skipped message. It then holds
the message, and asks for the skipped envelopes, which is the old behavior a round trip later. A wildcard on a communicator without a backlog does not wait.

**Programs that drain with probes.** MPI does not promise that a probe finds a message because a later one has been received, but programs rely on it after a "done" message.
Once the program has seen an early message, a probe without a result, or a cancellation, therefore waits for the skipped envelopes, but only if its pattern overlaps their channels. That is why
the header lists them. With only a predecessor in the header, every `MPI_Iprobe` of a polling loop would have to wait. A Bloom filter was rejected, because a false positive is permanent for a program's tags.
The cost: in an outage, such a probe waits like a receive.

Demands are unchanged, and still admit everything up to the demanded message. So overtaking only advances a match, and no program's progress depends on it.

## Floods take the bulk lane

A larger control window was the obvious way to 750,000 messages a second. It would put 3 MB into connections with the congestion window of heartbeats, ahead of every other rank's
control messages, and outside the grants that bound a relay's memory. Instead, from 1,024 unacknowledged short messages on, the next ones are ordinary bulk data. The envelopes of long messages behind a backlog
take the bulk lane too, ahead of the pair's next chunk. One peer may now have three quarters of the spare credit instead of half, in steps of an eighth: by calculation, the old limit was about 590,000 a second.

| 500,000 messages of one pair | Before | After |
| --- | --- | --- |
| Time of the first and the second exchange | 7.07 and 6.95 s | 0.55 and 0.50 s |
| Control p99 of other tags meanwhile | 7,062 ms | 64 ms |

**Traps found while designing.** The 65th message of a flood sees a backlog and an uncongested channel, so it would overtake its own flood and use up the credit; a message never
overtakes directly behind its own channel. A stream of collectives has ascending tags, and gets only half of the credit. An envelope alone must never be sent for an inline message, whose acknowledgment would
remove it from the queue with its data unsent.

## The receiver's bookkeeping

- No gate ever answered "pending" outside of tests, so the queues of suspended steps are gone.
- The matcher keeps its entries in a ring, and builds an index only for the kind of pattern that has missed the first entry. It had four tree entries for each message.
- Completion order is a link from each message to its channel's next, instead of a tree.
- The sender indexes its waiting messages only at the first demand.

**Incast.** Real processes: two MPI ranks send 150,000 messages each to one that receives after 8 s, with a `receive_buffer` of 128 MiB. An unmatched message has about 300 bytes of
bookkeeping, so the whole envelope limit cannot fit beside a full buffer. The limit now falls as payload fills the buffer. The gains of that and of the smaller tables were not measured apart.

| Growth of the receiver, MiB | Before the first receive: old, new | At the end: old, new |
| --- | --- | --- |
| Messages of 10 kB | 291, 151 | 393, 157 |
| Messages of 1 kB | 308, 171 | 310, 197 |

Shorter messages stay above 1.2 times the buffer. Credit cannot be revoked, and the bookkeeping of 112,000 stored payloads alone exceeds the allowance. Charging that to `receive_buffer` would
close the gap, but programs may rely on the payload that the buffer holds.

## Tests

`receives_probes_and_cancellations_agree_with_matching_in_send_order` runs random programs, with relay restarts, against a matcher that gets every message in order; 3,000 seeds passed. The simulator's generated seeds catch
the defect `OvertakeAtWildcard`. `probes_and_cancellations_see_the_messages_that_a_received_one_has_overtaken` covers MPI.

## The lane of each message

An envelope takes two relays, or one if more than 16 envelopes wait. A payload of up to 128 bytes travels with it, and one of up to 8 KiB does within a rate budget. Any other message of up to 64 KiB takes its envelope along on the
bulk lane, as does a flood of over 1,024 short ones. Messages of up to 64 KiB pass a pair's longer ones, but in a sustained stream get only half of its frames. Grants alternate between rotation and the largest backlog.
A small deferred payload is cached, and a receive that finds it there completes at once.
