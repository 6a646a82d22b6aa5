# The documented replacement of a gateway ended a named run

**Found by** an independent, model-run test of gateways and operator commands.

**Symptom.** The nodes of a named run could not reach the new gateway. `status` said `HEALTHY: idle`, with `STALLED` only in its table of runs, so the operator stopped the old relay. `check` ignored the paths of named runs too.

**Cause.** Both commands evaluated only the runs without a name.

**Fix.** The findings of each named run that is in progress or waits to join are added to the report. They count as `DEGRADED`: with `STALLED`, the exit status would fail the job script of a healthy run for
another run's deadlock. A failed run adds nothing, because its record stays for 10 minutes, and no step can harm it.

**Cost.** `check` sends one more request to each relay for each run name.

**Tests.** `status_without_a_name_is_not_healthy_while_a_named_run_is_stalled`, `check_fails_for_a_relay_that_the_ranks_of_a_named_run_do_not_reach`.
