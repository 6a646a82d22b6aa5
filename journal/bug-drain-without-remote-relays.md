# `drain` refused every relay beside a waiting launch, before the other site had relays

**Found by** an independent, model-run test of [the routes of a waiting launch](bug-waiting-launch-is-invisible.md).

**Symptom and cause.** `drain` called a relay the only route because no sibling had a path to the other site, although it had none itself.

**Fix.** While no relay has such a path, any sibling that does not drain suffices.

**Test.** `drain_beside_a_waiting_launch_needs_no_relay_of_the_other_site`.
