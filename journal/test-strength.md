# Tests and promises that had become weaker

A model-run review compared the tests and promises of commit 0354fd4 with those of cd12e51. No scenario, simulator family or checker rule was weaker. These changes had no
recorded reason.

| Change | Decision |
| --- | --- |
| "A send is delivered or reported" had gained an exception for MPI sends that nobody receives, "as natively" | That reason is false for long messages, at which the native libraries block. Such a message now fails the run |
| The checker permitted an error after a payload stall of `T`, while the documents promise 2 `T` | The checker now enforces the documented limit |
| An outage must outlast `T` + 3 s instead of `T` to be an error for certain | Kept. The table of events always allowed either outcome in those 3 s. No detector can both tolerate every outage of `T` and report one a moment longer, because it sees an outage only through its probes |
| The test with `cancelled_probe.c` was deleted | Kept. It made `PMPI_Iprobe` return a stray flag, and asserted that Farlink had called it. Farlink no longer probes natively on a communicator that spans sites, so the test could only fail |
| `ranks_of_a_large_site_keep_their_connections_to_late_relays` lost its lower bound of one replaced connection | Kept. That bound only showed that the pause had hit the job, and depended on the phase of a heartbeat. The test now asserts the pause's delay directly |
| The cited campaign at the default `T` had shrunk from 3,100 runs of 31 families to 200 of two | Repeated for all families: see [the guarantees](../docs/guarantees.md#known-deviations) |

[A later review](test-strength-review.md) covers the changes after 0354fd4.
