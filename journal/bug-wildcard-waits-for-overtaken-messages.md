# A wildcard receive stopped site-local traffic for a whole outage

**Found by** three independent, model-run checks: a test of the core, a test of the clients and a code review.

**Symptom.** A rank had received a short message that [overtook](overtaking.md) a backlog, and the link was then cut. Its next `MPI_Irecv(MPI_ANY_SOURCE)` blocked until the outage ended,
although only a rank of its own site sent matching messages. So did `MPI_Probe`, and in Rust a dropped receive and a failed scope. Without any fault, one `MPI_Iprobe` for a tag that was never sent
fetched 1,500,000 envelopes, and the receiver grew by 318 MiB.

**Cause.** A probe without a result and a cancellation must see the predecessors of a received message. The wait for those was inside the wide area's `probe_message` and `cancel_receive`, which wildcard receives also call
for their own bookkeeping, and it watched no other path. Three things made it long and frequent:

- The envelopes of small fields traveled with their payloads, so they were missing for the whole exchange.
- Above 16 ranges of tags, the header enclosed all tags between them, and those of other communicators.
- A request for overtaken envelopes named no pattern, so the sender sent all of them.

**Fix.**

- No call of either path waits. A probe returns `Poll::Pending`, and only `MPI_Iprobe`, `MPI_Improbe` and `find_message` repeat it, in the ordinary wait loop. Native operations advance there, and a matching site-local message ends the wait.
- `MPI_Cancel` marks the receive and returns. The engine cancels it once no overtaken message can match. A receive whose outcome nobody can read (dropped, freed, or in a failed scope) is cancelled at once, so it takes no later message.
- When a message overtakes, the skipped envelopes run ahead of their payloads on the bulk lane, as far as their credit reaches. A probe then depends on the link for about a round trip after that message.
- The header lists up to 32 arithmetic progressions of tags, which is exact for any 32 channels, or 64 tags of one communicator. Beyond that, it encloses each communicator separately.
- A request is an inquiry with the pattern. The sender answers with the end of the matching messages, and exceeds the credit only up to there.

**What remains.** `MPI_Iprobe`, and the wait for a cancelled receive, still depend on the link if all of this holds: no message has arrived that matches, from any site; the pattern selects an overtaken channel; and the outage began before
those envelopes arrived, or they exceed the envelope limit. Options that were considered for this case:

| Option | Why not |
| --- | --- |
| Report "no message" during an outage, as MPI permits | A program that drains with probes after a final message would lose messages, and only in runs with an outage |
| Put the first envelope of each channel into the header | It answers one probe. The next one needs the next envelope, and earlier receives may take the first |
| Hold an early message while it overlaps a pattern that the program has probed before | The first probe still waits, and one `MPI_ANY_TAG` probe at the start would end overtaking for the run |
| Show a message only after all earlier envelopes | That is the design without overtaking: control messages wait for the envelope credit, for 1.9 s beside small fields |

No option can close this case. The receiver cannot know the overtaken envelopes without the link, and no header of bounded length describes them. So one of three promises must give way:
probes see earlier messages, probes do not depend on the link, or control messages pass a backlog. Holding an early message for the patterns that the program has polled would exchange the second for the third and for the envelope limit,
and still not cover the first probe. It has not been built.

An independent, model-run test of this change found [a second remainder](bug-wildcard-waits-for-payload.md): a wildcard that selects the fields themselves waited for their payloads.

**Cost.** Behind a control message, the envelope of each small field travels twice, at about 7 bytes. [The entry on control messages](bug-control-message-behind-fields.md) has the measurements. The protocol has two new notices.

**Tests.** `local_traffic_continues_in_an_outage_behind_a_backlog_under_open_mpi` and `_mpich` time eleven kinds of site-local exchange through a cut. `wildcards_probes_and_dropped_receives_do_not_wait_for_overtaken_messages` covers Rust.
In the engines: `probe_and_cancellation_without_a_match_keep_the_envelope_limit`, `overtaken_envelopes_precede_their_payloads_so_that_no_probe_waits`.
`known_issue_probe_of_an_overtaken_channel_depends_on_the_link` shows what remains.
