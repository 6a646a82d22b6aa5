# `status` counted a stopped relay as a route for large packets

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** One relay was stopped, and the node's LAN lost large packets. `status --site` on that node said `DEGRADED` and exited 0 until the job failed (3 of 3 runs).

**Cause.** `STALLED` needed every relay of the site to fail the test, and one that does not answer cannot fail it.

**Fix.** It is `STALLED` unless some relay answers and passes the test.

**Test.** `status_counts_no_stopped_relay_as_a_route_for_large_packets`.
