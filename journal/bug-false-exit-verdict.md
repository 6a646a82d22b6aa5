# A successful run was shown as failed

**Found by** independent, model-run tests of the job's life cycle and of the operator's tools.

**Symptom.** A relay was paused or cut off during finalize. Every rank exited 0, but `farlink status` said that one had "ended without
finalizing (exit status: 0)", and ranks that still lingered printed that verdict.

**Cause.** A rank exits once one relay has its confirmation. `farlink exec` reported every exit to all relays, and one without the
confirmation made a verdict.

**Fix.** A rank that has finalized without a failure marks its lock file, and `exec` then reports nothing. After a failure it still reports,
because a verdict that no relay has heard must not be hidden.

**Cost.** None measured. `exec` no longer waits up to 2 s for an absent relay after a successful run.

**Test.** `exit_after_finalize_is_no_failure_for_a_relay_that_has_missed_the_finalize` in `crates/farlink-cli/tests/relay`.
