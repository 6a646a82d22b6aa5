# A control message above 128 bytes, or in a burst, waited for a whole exchange

**Found by** two independent, model-run tests, of overload and of the core. `farlink bench` sent only single messages of 64 bytes, and never showed it.

**Symptom.** Beside small fields, a control message of 136 bytes took 4 to 6 s, and one of 128 bytes a crossing. So did 100 messages of 256 bytes, or 2,000 of 8 bytes, behind 3,000 fields of another tag.

**Cause.** Only an inline message could [overtake](overtaking.md), and the fields used up the inline budget, even those that took the bulk lane. Any other message of up to 64 KiB then waited in four queues:
behind its pair's fields, behind their envelopes, in its rank's rotation of pairs, and in the relay's rotation of ranks.

**Fix.** Matching early, taking the control lane and passing on the bulk lane are now separate decisions.

- A payload of up to 64 KiB has a **priority** if its pair has a backlog and its channel has no part in it (`priority.rs`). Such payloads get half of the pair's bytes. The other half goes to the oldest message, so none starves.
- The first 64 KiB of such a burst may overtake, with the envelope on the control lane. Without overtaking credit, the earlier envelopes run ahead of their payloads, so the message waits only for those.
- The inline budget is charged only for payloads that are inline.
- A burst takes only half of the overtaking credit. A flood of 8-byte fields on 20 tags had taken all of it.
- A pair whose next payload has a priority, or is one of a few small ones, is **urgent**. Urgent pairs get half of their rank's grants before the rotation, the shortest first.

The relay's rotation of ranks **remains**. The commit "Give urgent payloads a grant outside the relay's rotation" lets a rank ask for a short grant ahead of it, and is the last column below. A later commit withdraws it,
because only a part of the simulator's tests had run with it. None had failed. It is restored now, and [a later entry](control-queues.md) removes the remaining queues.

## Telling fields from control messages

Nothing marks a control message, and a burst looks like the fields of one tag.

| Option | Decision |
| --- | --- |
| Rotate among channels | Rejected. It reorders every exchange, and with a tag for each field, a control message is the last of thousands |
| Shortest first | Rejected. Control messages of 8 KiB are as long as the fields |
| Priority for each channel without a queued message | Fields with a tag each would all have it. A backlog whose tags are one arithmetic progression therefore counts as one stream |
| Among priorities, the channel with the fewest queued bytes first | Behind fields that are posted tag by tag, 100 messages of 8 KiB took 2.8 s of an exchange of 5 s, because every tag got as many bytes |
| **That for a burst's first 64 KiB, and then the newest burst first** | Chosen: 0.44 s, of which their own bytes at half of the link take 0.26 |

**Wrong guesses.** The first fields of an exchange are inline, so their channels had no queued message, and all their later fields got a priority. A channel that alternates with the backlog for 64 KiB now joins it.
The pair's queue was expected to be the whole delay. With it gone, the simulated p99 of 4 KiB messages fell only from 817 to 402 ms, and pairs without bulk data were the slowest: they waited for their rank's rotation.

**Limit.** If the tags of the fields are one progression without a repetition, and a control message above 128 bytes continues it, that message is taken for a field
(`known_issue_control_message_that_continues_the_tags_of_the_fields_waits_for_them`).

An independent, model-run test of this change found a wider limit, and a regression. Fields with a tag each in no progression all get a priority, so a control message that is as long as they are waits for them
(`known_issue_longer_control_message_waits_for_fields_with_a_tag_each`). They also counted as a flood of short messages, which moved 200 messages of 64 bytes to the bulk lane: 2.6 s instead of 0.05.
Only messages of up to 128 bytes count now (`burst_of_short_messages_passes_fields_with_a_tag_each`). Such fields still use up the overtaking credit and the inline budget.

## Measurements

Real processes on three cores of a busy machine, 400 Mbps, behind fields that take 3.8 s: 2,000 messages of 8 bytes take 36 ms, and 100 of 256 bytes 35 ms.
Beside 600 MB of small fields at 1 Gbps, the p99 was 247 ms with 136 bytes and 239 ms with 128. In three alternating runs of small fields through MPI, a site's ranks took 1.9 to 2.4 s/GB before and 1.9 to 2.6 after,
so the cost of the envelopes that run ahead is below the noise of that machine.

Simulated at 10 Gbps and 45 ms, one seed each. The figures are the control p99 in ms, and the mean exchange as a multiple of its floor.

| Ranks at each site, bulk data, control messages | Before | Now | With urgent grants (withdrawn) |
| --- | --- | --- | --- |
| 480, the default 3 GB, 8 KiB | 527; 1.026 | 381; 1.028 | 68; 1.026 |
| 48, 1 GB of small fields, 64 bytes | 32; 1.030 | 35; 1.025 | 32; 1.029 |
| 48, the same, 4 KiB | 817; 1.038 | 166; 1.034 | 76; 1.038 |
| 48, the same, bursts of up to 3,000 of up to 256 bytes | | 164; 1.056 | 238; 1.028 |
| 48, 1 GB of surface fields, 4 KiB | 561; 1.038 | 338; 1.033 | 239; 1.043 |
| 48, the same, those bursts | | 417; 1.024 | 532; 1.024 |

One crossing is 23 ms, so the aim is **not met** for payloads beyond the inline budget. Their median is 64 to 73 ms. Most of the excess matches the 40 ms of data that a relay's grants and queue cover; its queue has no priority.
Surface fields are probably slower because their pairs have few small fields, which are urgent too and precede a control message of their pair. A long burst gets at most half of its rank's share. No trace confirms these causes.

**Tests.** `control_messages_of_any_size_and_count_pass_the_fields_of_other_tags` has four orders of tags. `crates/farlink-sim/tests/control_bursts.rs` draws sizes and bursts with the workload's new
`max_control_bytes` and `max_control_burst`, also under faults.
