# `status` said `HEALTHY` beside a stalled named run

**Found by** an independent, model-run test of the operator's commands.

**Symptom.** The only node of a named run at a site got TCP resets for long packets to a new gateway. One report said `HEALTHY` in its first line, and `STALLED` for that run.
The old relay was stopped, and the run failed: in 6 of 7 replacements.

**Cause.** A named run's findings counted only while a relay had it as open. It is not open while all ranks of a site have closed their connections, and not yet dialed again.

**Fix.** They also count while any rank of the run is heard. Counting every stalled run would make `status` say `DEGRADED` for 10 minutes after a killed member.

That alone left 1 of 3 replacements fatal. In the new relay's first 2 s, a rank between two connections was heard, but neither connected nor tested, and so gave no finding.
`HEALTHY` now needs a test of every rank of a running job, not only of the connected ones.

**Tests.** `young_run_is_not_healthy_while_a_heard_rank_is_neither_connected_nor_tested`, `named_run_counts_while_any_rank_is_heard_although_a_site_has_closed_its_connections`.
