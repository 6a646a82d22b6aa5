# A double-buffered wildcard server stopped its site-local traffic for an outage

**Found by** an independent, model-run test of [the previous fix](bug-control-waits-behind-wildcard.md), which caused it.

**Symptom.** A rank kept two receives with `MPI_ANY_SOURCE` and `MPI_ANY_TAG` posted, and waited for them in order. When a cut began within a field that a control message followed, a site-local request took 13 s.

**Cause.** The first receive matched the incomplete field so that the second could take the control message, although the program waited only for the first.

**Fix.** A wildcard receive that site-local messages can match causes that early match only once the program has waited for it or tested it. The engine reports a blocked receive through its gate.
That wakes the request's waker, since `MPI_Waitany` and `MPI_Testsome` poll no request that is known to be pending. The site-local request now takes 0.05 s.

**Cost.** One atomic update in the first wait for such a receive. A control message whose receive nobody has waited for stays unmatched until the field is stored, which also delays its `MPI_Ssend`.

**What remains.** A later receive that names its source, or that the program has waited for, tested or put in a `RequestSet`, still causes the early match:
`known_issue_wildcard_receive_matches_a_cut_off_field_for_a_named_or_awaited_receive_behind_it`. A named receive has no gate. For an awaited one, MPI's order allows only one of the two promises.

**Tests.** `wildcard_matches_an_incomplete_field_only_while_the_program_awaits_the_control_message_behind_it` uses MPI, and `wildcard_receive_matches_a_cut_off_field_only_once_the_later_receive_is_awaited` the engines.
`held_messages_match_in_order_with_blocking_probes_and_unawaited_receives` checks random programs against MPI's order.
