# `drain` approves the stop of another node's only route for payload (open)

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** Packets above 1,400 bytes were lost between one node and `ocean-2`. On another node, `drain --name ocean-1` exited with 0, and the stop of that relay ended the job (5 of 5 runs).
The gauges of the critical alerts stayed near 0. On the affected node, `drain` refused.

**Cause.** A sibling counts as a rank's route if it hears the rank's heartbeats. No relay reports whether a rank's bulk connection works, and the command tests only the LAN path of its own machine.

**Open.** No fix was tried.

**Test.** `known_issue_drain_misses_a_node_that_loses_large_packets_to_the_sibling`.
