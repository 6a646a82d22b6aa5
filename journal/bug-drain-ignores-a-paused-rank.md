# `drain` approves the stop of a paused rank's only relay

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A node never reached `ocean-2`, and its rank paused for 6 s. Meanwhile `drain --name ocean-1` exited with 0, and the later stop of that relay ended the job (4 of 4 runs). Without the pause it refused.

**Cause.** Only attached ranks need another route. The unfinished ranks of the run are added only if no sibling has a route for any rank.

**Fix.** An unfinished rank of the site that no relay reaches counts as dependent on the drained relay.

**Cost.** `drain` refuses while any rank of its site is paused or cut off, also if that rank has another route.

**Test.** `drain_refuses_while_a_rank_is_paused`.

**Still open.** Before the pause, `status` on another machine says `HEALTHY`, because it checks only that each relay has some rank. No fix was tried.
`known_issue_status_misses_a_node_that_reaches_only_one_relay` shows it.
