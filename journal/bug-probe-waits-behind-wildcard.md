# A blocking wildcard probe of a control message waited for a field

**Found by** an independent, model-run test of [the previous fix](bug-control-waits-behind-wildcard.md).

**Symptom.** Behind a 40 MB field for `MPI_Irecv(MPI_ANY_SOURCE)`, `MPI_Probe(MPI_ANY_SOURCE, MPI_ANY_TAG)` found 4 bytes of another tag after 3.4 s instead of 0.06 s.

**Cause.** Only a posted receive made the field match early. The probe waited for the payload of the first message that it selected, although that was for the receive.

**Fix.** A blocking probe makes held messages match if a complete one of another tag that it selects waits behind them. The probes that only decide whose turn it is, as before posting a receive, match nothing.

**Cost.** If an outage follows, the field's receive waits for it.

**Tests.** `blocking_wildcard_probe_finds_a_control_message_behind_a_field_that_a_wildcard_receive_selects`.
`blocking_wildcard_probe_leaves_a_receive_unmatched_without_a_control_message_that_it_selects` guards the behavior in an outage.
