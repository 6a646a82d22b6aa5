# No test of the routes includes the host of a launch

**Found by** an independent, model-run test of gateway replacement.

**Symptom.** `farlink launch` ran on a host without a rank, which could not reach the new gateway. `status` on a compute node said `HEALTHY`. After the old relay's stop, the ranks completed their run, and the launches exited with 5 and 4.

**Cause.** Relays test their routes to ranks and to each other. A launch is an operator's client, to which a relay sends only answers.

**Open.** No fix was tried. The manual's procedure now runs `status` on that host too.

**Test.** `known_issue_drain_approves_the_stop_of_the_only_relay_that_a_launch_reaches`.
