# A blocking wildcard probe of a control message waits for a field (open)

**Found by** an independent, model-run test of [an earlier fix](bug-control-waits-behind-wildcard.md).

**Symptom.** Behind a 40 MB field for `MPI_Irecv(MPI_ANY_SOURCE)`, `MPI_Probe(MPI_ANY_SOURCE, MPI_ANY_TAG)` finds 4 bytes of another tag after 3.4 s. If the receive names its source, that takes 0.06 s.

**Cause.** Only a posted receive makes the field match early. The probe waits for the payload of the first message that it selects, although that is for the receive.

**Attempt.** In commit 6cf0e8cb, a blocking probe made held messages match if a complete one of another tag that it selected waited behind them, so it no longer waited for the field. If an outage followed, the field's receive waited for it.

**Why it was undone.** The commit caused [four regressions](bug-early-match-stops-local-traffic.md) in healthy jobs, and was reverted whole. None was traced to this part, but no time was left for an independent test of it alone.

**Untested suggestion.** Restore only `await_payloads` and `find_blocked_source`, with their callers and tests.

**Test.** `known_issue_blocking_wildcard_probe_of_a_control_message_waits_for_a_field_that_a_wildcard_receive_selects`.
