# Allocations idled when an attempt failed before its join

**Found by** two independent, model-run tests.

**Symptom.** If a rank ended before `MPI_Init`, or another site's launch was killed then, both sites kept their nodes for `join_timeout`, 12 h. Two slow listings that failed repeated each other without end.

**Cause.** `launch` read only the run log, which begins with the join. Each error's new text made the other site's listing expire.

**Fix.** A relay reports an early exit with the attempt's label, and `--restart-timeout` applies until the join. A listing expires once for each set of launchers.
Attempts that have not joined back off, since three of them took 5 s, less than any outage of a file system.

**Tests.** `rank_that_ends_before_its_join_starts_another_attempt`, `launcher_that_is_lost_before_the_join_costs_only_the_restart_timeout` and `exit_status_0_without_a_join_is_a_failure_and_the_attempts_back_off`.
