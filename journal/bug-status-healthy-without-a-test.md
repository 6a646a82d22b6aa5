# `status` approved the replacement of a gateway without a test of its ranks

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** The LAN of the new gateway lost large packets. One `status` in its relay's first 1.5 s said `HEALTHY`, so the old relay was stopped, and the job failed: in 10 of 24 replacements.

**Cause.** A test covers the ranks that are attached at its start. Untested ranks were a finding only in a run that is older than the test, and a new relay counts that age from when it learned of the run.

**Fix.** `status` repeats the test, up to three times, while it would say `HEALTHY` although a connected rank of a running job is in no row. After that it says `DEGRADED`.
A finding without the repetition would have made every query during a join `DEGRADED`.

**Cost.** A few round trips for a query that coincides with a join.

**Test.** `run_is_healthy_only_after_a_test_of_all_connected_ranks`.
