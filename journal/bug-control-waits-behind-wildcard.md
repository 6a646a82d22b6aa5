# A control message waited for a field that a wildcard receive selects

**Found by** an independent, model-run test of [the previous fix](bug-wildcard-waits-for-payload.md).

**Symptom.** Behind a 60 MB field for `MPI_ANY_SOURCE`, 4 bytes for `MPI_ANY_TAG` took as long as the field, 16 s instead of 0.13 s.

**Cause.** The field stayed unmatched until it was stored. The second receive selected it too, so MPI's order held the control message.

**Fix.** A wildcard matches a message without its payload if a complete message of another tag waits behind it, and a further posted receive selects that one. A rank's only receive is therefore never matched this way.

**Cost.** If an outage follows, that wildcard [waits for it](bug-early-match-stops-local-traffic.md). The search covers 128 messages, since it runs for each chunk: `known_issue_control_message_waits_behind_more_than_128_fields_for_wildcard_receives`.

**Tests.** `control_message_passes_fields_that_wildcard_receives_select`. `only_wildcard_receive_stays_unmatched_before_a_control_message` guards the behavior in an outage.
