# `drain` trusted a rank's attachment that had just failed

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A node lost its path to the sibling 0.3 to 1.7 s before the command. `drain` approved the stop in 5 of 5 runs, and the job then failed.

**Cause.** A relay lists a silent rank for 2.5 s, and the test of the other routes took 0.3 s.

**Fix.** A test that passes within 3 s of the request is repeated after that time.

**Cost.** An approval takes at least 3 s instead of about 0.5 s, also with a shorter `--timeout`.

**Rejected, without a trial.** One test of 3 s: it would fill the link with padding for that time, and any brief blockage would restart it.

**Limit**, from the code. With 2,048 or more ranks for each relay, a relay lists a silent rank for longer, so a fault just before the command can still be missed.

**Test.** `drain_refuses_a_sibling_that_a_node_has_just_lost`.
