# A wildcard receive waited through an outage for a remote payload

**Found by** an independent, model-run test of [the previous fix](bug-wildcard-waits-for-overtaken-messages.md).

**Symptom.** A rank collected messages with `MPI_ANY_SOURCE`, from its own site and from another. After a cut of the link, it received no site-local message until the outage ended.

**Cause.** An envelope travels ahead of its payload, and a match is final. A loop that is faster than the link nearly always waits for such a payload when the cut begins.

**Fix.** A receive from any source matches a remote message only once the payload is stored. Until then both stay in their queues, and a site-local message can take the receive.
`rank/receive/matching/held.rs` keeps MPI's order meanwhile: a message matches only the first receive that selects it, and only if that receive selects no earlier message of the source.
A synchronous send completes at the match, as before.

- A message that arrives whole with its envelope matches at once, so control messages take the same path as before.
- A blocking wildcard probe waits for the payload too, because a receive follows it. The next wildcard receive still gets the message that a probe has found.
- A deferred payload is requested into the read-ahead room. If it fits nowhere, the receive [waits for payloads whose receives make room](bug-wildcard-waits-for-room.md), and otherwise matches it.
- A cancellation, a non-blocking probe and finalize need an answer now. They make the held messages match that their answer depends on.

| Option | Why not |
| --- | --- |
| Match at once, write to the program's buffer, and undo the match for a site-local message | MPI lets a shorter message change only its own bytes of the buffer, and the sender has freed the acknowledged data |
| Make the match final at the first chunk | Most cuts begin within a long payload |
| Hide incomplete messages only while the link is suspected | The receive has matched before the suspicion begins |
| Hide them from `MPI_Iprobe` too | A program that drains with probes after a barrier would miss long messages that it finds today, and natively |
| Store a payload of any length | It doubles the memory of the receive, beyond `receive_buffer` |

**Cost.** A long message for a wildcard is stored within `receive_buffer` and copied after its last chunk, instead of chunk by chunk. With more posted wildcards than that budget holds, a rank receives at most
one `receive_buffer` for each round trip, and a sixteenth of that beside a budget full of unreceived messages. With `MPI_ANY_TAG`, [a short message waited for a long one](bug-control-waits-behind-wildcard.md).

MB/s of a blocking wildcard loop on loopback, in three alternating runs on an overloaded machine:

| Message | Before | After |
| --- | --- | --- |
| 32 MiB | 539, 864, 693 | 772, 457, 556 |
| 1 MiB | 1,106, 1,317, 1,148 | 1,226, 1,236, 1,333 |
| 1 KiB | 232, 236, 186 | 239, 225, 222 |

**What remains.** The receive still waits through the outage if its message has no room in `receive_buffer`, if a non-blocking probe has found it, or if it has overtaken a backlog without its payload:
`known_issue_wildcard_receive_matches_a_cut_off_message_that_exceeds_receive_buffer` and `known_issue_non_blocking_wildcard_probe_finds_a_message_whose_payload_is_cut_off`.
An independent, model-run test showed that a cancellation or a probe has the same effect, since it makes the receive match: `known_issue_cancellation_or_probe_makes_a_wildcard_receive_match_a_cut_off_message`.
A fix must know whether the program has seen a later message of that sender.

**Tests.** `wildcards_take_local_messages_in_an_outage_that_cuts_off_a_payload` uses MPI. In the engines, `wildcard_receive_stays_unmatched_in_an_outage_that_begins_within_a_backlog`
shows the bug, and `held_messages_match_in_order_while_wildcard_receives_are_taken` checks random programs against MPI's order.
