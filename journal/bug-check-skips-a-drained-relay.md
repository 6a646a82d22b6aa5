# `check` passes a drained gateway that loses large inbound packets (open)

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** Packets above 1,400 bytes toward a drained relay were dropped. `check --site` exited with 0 at both sites (3 of 3 runs). It failed for the same loss at a serving relay.

**Cause.** Padding goes only to the peers of least cost, so never to a draining one beside a serving one. That also makes [`drain` refuse a safe stop](bug-drain-refuses-untested-paths.md).

**Open.** No fix was tried.

**Test.** `known_issue_check_sends_no_padding_to_a_drained_relay`, in virtual time.
