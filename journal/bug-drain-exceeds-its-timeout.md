# `drain` exceeded its `--timeout`

**Found by** an independent, model-run test of the operator's commands.

**Symptom.** On a saturated link, the command ended 52 s after its timeout.

**Cause.** It checked the deadline only between two tests of the routes, and waited up to 2 min for each.

**Fix.** The wait for a test's rows ends at the deadline. A test that has not ended approves nothing, so a slow link may need a longer `--timeout`.

**Open.** The deadline of a test is at least 30 s after the command's start. A faulty path takes 8 s to show, and the fault tests of `drain` use timeouts of 1 to 8 s: with a strict deadline they would see a refusal
whatever the routes are. `known_issue_test_of_the_routes_outlasts_a_short_drain_timeout` shows that. Each request in progress can also add its `--request-timeout`.

**Test.** `wait_for_a_route_test_ends_at_its_deadline`.
