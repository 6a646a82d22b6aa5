# `check --wait-for` succeeded for a launch that had finished

**Found by** an independent, model-run test of [the wait for a launch](bug-waiting-launch-is-invisible.md).

**Symptom and cause.** A relay that resumed dated the notices of its backlog by their arrival, and one relay's answer sufficed.

**Fix.** Every relay that answers must list the launch. So a relay that answers `check` but hears no other relay makes it wait.

**Test.** `check_ignores_the_old_notices_of_a_resumed_relay`.
