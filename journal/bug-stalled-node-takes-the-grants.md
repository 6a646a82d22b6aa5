# A node that loses large packets delays healthy nodes (open)

**Found by** an independent, model-run test of [two attempts to bound the grants](bug-grants-of-stalled-ranks.md), in its control runs.

**Symptom.** A node with 96 real ranks lost its large packets, with a `relay_memory` of 32 MiB and `T` = 3 s. A pair on healthy nodes waited for 7 to 17 s, without an error.

In virtual time, such a pair's 16 MiB take 7.5 s. They take 0.03 s without the loss, and 0.12 s with the loss at the default of 256 MiB.

**Cause.** Each unfinished grant counts against the memory budget for 0.5 s. The stalled ranks reconnect, and take each grant that becomes free.

**Open.** No fix was tried. One would have to keep a part of the budget from ranks whose last connection ended within a frame.

**Test.** `known_issue_node_that_loses_large_packets_delays_other_nodes_with_a_small_relay_memory`.
