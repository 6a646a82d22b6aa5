# `drain` approves the stop of a paused rank's only relay

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A node never reached `ocean-2`, and its rank paused for 6 s. Meanwhile `drain --name ocean-1` exited with 0, and the later stop of that relay ended the job (4 of 4 runs). Without the pause it refused.

**Cause.** Only attached ranks need another route. The unfinished ranks of the run are added only if no sibling has a route for any rank.

**Fix.** An unfinished rank of the site that no relay reaches counts as dependent on the drained relay.

**Cost.** `drain` refuses while any rank of its site is paused or cut off, also if that rank has another route.

**What failed.** The first version also counted ranks that had waited to join. An independent, model-run test showed that `drain` then refused after a cancelled
start, for as long as the other site waited.

**Tests.** `drain_refuses_while_a_rank_is_paused` and `rank_that_no_relay_reaches_needs_a_route_only_during_its_run`.

**Still open.** Before the pause, `status` on another machine says `HEALTHY`, because it checks only that each relay has some rank. No fix was tried.
`known_issue_status_misses_a_node_that_reaches_only_one_relay` shows it.
That test also got a fatal approval while the whole job, or a rank of the other site, was paused (2 of 2 runs each). A wholly silent run may be dead, and would then block
every drain. No fix was tried. `known_issue_drain_ignores_a_job_that_is_wholly_paused` shows the first case.
