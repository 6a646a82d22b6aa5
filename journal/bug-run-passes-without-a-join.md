# `run` passes a program that never joins, after a fault from the launch

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A scenario had a delay of 5 ms from the launch, and a cut after the join. `farlink run` of `false` said `PASSED` (5 of 5 runs), and `FAILED` without the delay (4 of 4).

**Cause.** The check for a missing join applies only if no fault has occurred, and the harmless first fault counts as the failure's cause.

**Fix.** Without a join, the run fails if any of its faults waits for one.

**Test.** `program_that_never_joins_fails_also_after_a_fault_from_the_launch`.
