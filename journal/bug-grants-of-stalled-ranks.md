# The frames of stalled ranks are outside a relay's budget (open)

**Found by** reading, in the [accounting of relay memory](relay-memory.md).

**Symptom.** Each rank that stops within a frame keeps a buffer of up to 512 KiB at its relay, until its connection closes after 2.5 s. Ranks that stall
in turn can so hold several times the grants' part of `relay_memory`.

**Cause.** An unfinished grant counts for only 0.5 s.

**What failed.** Two fixes were built and undone, because a false verdict is worse than this excess.

1. Every grant counted until it was finished or its connection closed. The guess was that a paused node holds few, and the simulations below, at 2 Gbps, seemed to agree.
   An independent, model-run test then paused a node at 10 Gbps with the default `relay_memory`: another node's transfer took 2.0 s instead of 0.4 s.
2. Only a rank's oldest grant counted for that long, since a rank can be within only one frame. With 8 paused ranks, the delay was gone in 2 of 2 runs.

Both failed with 96 real ranks on a node that lost its large packets, at 32 MiB and `T` = 3 s. Those ranks reconnect and take each free grant, so a pair on healthy nodes was declared
unreachable: in 3 of 6 runs with the first fix, 2 of 3 with the second, and 0 of 7 with neither. With neither, that pair still [waits for 7 to 17 s](bug-stalled-node-takes-the-grants.md).

A fix would first have to keep a part of the budget from ranks whose last connection ended within a frame.

The first version, simulated with 96 + 24 ranks and one relay a site. The mean exchange is that of one seed.

| Faults | `relay_memory` | Before | After | Seeds of 8 with a false verdict, before and after |
| --- | --- | --- | --- | --- |
| Three nodes of 24 ranks pause in turn for 2.5 s | 256 MiB | 6.6 s | 6.6 s | Not run |
| The same | 24 MiB | 13.2 s | 13.6 s | Not run |
| Eleven nodes of 8 ranks pause in turn for 2.9 s, for a minute, `T` = 3 s | 24 MiB | 31.8 s | 31.9 s | 2, 0 |
| The same for 8 s, `T` = 20 s | 24 MiB | 12.2 s | 13.0 s | 0, 0 |
| The same for 0.95 s, `T` = 1 s | 24 MiB | Fails | Fails | At least 3 in both: [an open bug](bug-outages-beside-turns.md) |
| They are cut off in turn for 2.4 s, `T` = 3 s | 24 MiB | 16.4 s | 30.6 s | 0, 0 |

In the last row, two seeds end both before and after with a verdict that the checker permits: two nodes' overlapping cuts separate them for over `T`.

**Test.** `known_issue_grants_of_ranks_that_stall_in_turn_exceed_their_budget`.
