# `drain` approves the stop of a paused rank's only relay (open)

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A node never reached `ocean-2`, and its rank paused for 6 s. Meanwhile `drain --name ocean-1` exited with 0, and the later stop of that relay ended the job (4 of 4 runs). Without the pause it refused.

**Cause.** Only attached ranks need another route. The unfinished ranks of the run are added only if no sibling has a route for any rank.

**Open.** No fix was tried.

**Test.** `known_issue_drain_ignores_a_paused_rank`.
