# Tests of the segment size displaced the probes between two outages

**Found by** the simulator's families `two-outages-200kbps` and `two-outages-64kbps`, as rare early errors whose cause was not traced.

**Cause.** Each lost connection starts a test of its path, with echoes of a full segment. Relays that resumed from a pause closed all connections at once, and the tests of every pair of relays then filled the gap's 0.8 s at 200 kbps.
The probes that carried the heard ranks were late, and the two outages added up. It showed when [sockets began to outlive an outage](bug-long-queue-taken-for-a-cut.md), which moved more tests into the gap.

**Fix.** A connection that is lost while its link is down starts no test. The outage explains it.

| Early errors in 1,000 simulated seeds, `failure_timeout` = 60 s | 64 kbps | 200 kbps |
| --- | --- | --- |
| Before | 7 | 1 |
| With the late closes | 13 | 5 |
| With the fix | 7 | 0 |

**Open.** The errors at 64 kbps, where [the probes themselves fill the link](liveness-probes.md#open). Generated seeds 392628, 899749 and 2001382 pass, but their traces have long changed, so that shows little.

**Test.** `connection_that_is_lost_during_an_outage_starts_no_series`.
