# A double-buffered wildcard server stops its site-local traffic for an outage (open)

**Found by** an independent, model-run test of [an earlier fix](bug-control-waits-behind-wildcard.md), which caused it.

**Symptom.** A rank keeps two receives with `MPI_ANY_SOURCE` and `MPI_ANY_TAG` posted, and waits for them in order. When a cut of 10 s began within a field that a control message followed, a site-local request took 13.2 s (3 of 3), and 0.11 to 0.14 s without the control message.

**Cause.** `blocks_successor` lets the first receive match the incomplete field so that the second can take the control message, although the program waits only for the first.
A wildcard that a site-local message has completed has the same effect, since it stays in the wide-area matcher until `remove_decided_wildcards` runs. The test of the attempt below found that case: a site-local message arrived after 15.4 s instead of 2.4 s, and the attempt did not help.

**Attempt.** Commit 6cf0e8cb matched early only once the program had waited for the later receive or tested it. The site-local request then took 0.05 s. A later receive that named its source, or was awaited, still caused the early match.
The commit also fixed [the blocking probe](bug-probe-waits-behind-wildcard.md) and [the missing demand](bug-held-message-stops-demands.md).

**Regressions.** An independent, model-run test of that commit found four, none of which needs a fault:

| Trigger | With the commit | Without it | Cause |
| --- | --- | --- | --- |
| A 40 MB field, and 100 short messages of two tags, beside 10,000 posted wildcard receives | 22.5 s. With 50,000 or 100,000 receives and a `failure_timeout` of 10 s, the progress thread starved and the healthy job failed (3 of 3) | 1.5 s; 0.68 s for 20 MB beside 100,000 | Each chunk scanned all unawaited receives, for each of up to 128 successors |
| `MPI_Testall` polls a control message's receive and another one | 1.38 to 4.94 s, as long as the field | 0.11 to 0.14 s | It returns at the first pending request, so the receive never became awaited |
| The end of a Rust `open_scope` waits for a control message | 1.39 to 1.46 s | 0.05 s | `wait_operations` did not mark the receive as awaited |
| A wildcard receive waits for a 40 MB message, while another sender with a message for it has 1.5 or 3 million envelopes behind the limit | Memory grew by 272 or 547 MiB beyond the budget | 6 to 7 MiB for 1.5 million | The credit timer demanded from that sender although the payload advanced |

The commit also had an intended cost: a program that first waited for the reply to an `MPI_Ssend` of the control message took 3.44 s instead of 0.11 s.

**Why it was undone.** This bug needs an outage, and ends with it. The regressions occur in healthy jobs, and one ends the job. No time was left for an independent test of another attempt, so all of the commit's code was reverted.

**Untested suggestions.** Remember a negative result of the scan until a new successor, receive or wait; one scan for each call would still cost held sources times receives for each repost. Mark every request of `MPI_Testall` and of a scope as awaited. Ignore wildcards that are already decided.

**Test.** `known_issue_second_wildcard_receive_makes_the_first_match_a_cut_off_field_before_a_control_message`. The engines know nothing of waits, so it shows only the early match, with a second receive that is still pending.
