# The replacement of a gateway can leave a waiting run without a relay

**Found by** an independent, model-run test of the operator's commands.

**Symptom.** A named run waited for its other site, on a node that could not reach the new gateway of its site's only relay. `status` said `HEALTHY`, the old relay was stopped, and the run never formed: 5 of 5.

**Cause.** Only the old relay had the waiting ranks. To the other relays, they look like a cancelled submission, and the new one learns nothing of them.

**Open.** No fix has been tried. The [procedure](../docs/operations.md#replacing-a-gateway-during-a-run) now has the operator compare the waiting runs before and after the move.

**Test.** `known_issue_status_omits_a_waiting_run_that_cannot_reach_a_replaced_relay`.
