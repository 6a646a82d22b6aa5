# A start with another job file left the success of the previous run

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** The refusing relay said `DEGRADED`, with exit status 0, and the other site `HEALTHY: finished`.

**Cause.** The exit report of `exec` is refused like the rank, and the relay kept the refusal to itself.

**Fix.** The refusal of a rank for its job file counts as that rank's early exit, which reaches every site and the metrics.

**Open.** Anyone can cause a failed authentication, so another secret still changes nothing:
`known_issue_start_with_another_secret_leaves_the_outcome_of_the_previous_run`. Another release stays `DEGRADED`, because that client may be a command.

**Cost.** None.

**Tests.** `status_reports_refused_ranks_until_others_are_admitted`, which expected `DEGRADED` and now expects `FAILED` at both sites.

**Later.** The open case is fixed, and its test is a normal one: see [run labels](run-labels.md#status).
