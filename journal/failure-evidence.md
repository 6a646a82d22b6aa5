# Evidence for failure verdicts

**Problem.** An error must come within `failure_timeout` + 3 s of a death, and never for an outage shorter than
`failure_timeout`. The age of the evidence must therefore be known within that window, across three hops. These options
were compared by calculation; the simulator then checked the chosen one on both sides of the threshold.

| Option | Why it fails or holds |
| --- | --- |
| Date each report by its arrival | A heartbeat waits in a paused relay's socket, or a report in a cut link's. On arrival it resets the clock of a rank that died long before, which delays the error by up to the whole timeout. |
| Treat each report as a lease | A death followed by the loss of the relay adds two leases: up to 3.5 s. And a link with more delay than the lease never counts as working. |
| Date each report by a lower bound of its send time in the receiver's clock; heartbeats every 1 s | The evidence is uncertain by 2.5 s plus the round trip, which leaves no time to reconnect. |
| **The same, every 500 ms** | Uncertain by 1.5 s. With 2 s of slack, a verdict comes between 1.2 s and 2.75 s after the timeout. |

The lower bound needs no synchronized clocks: each side keeps the least delayed timestamp of the other, and allows
0.1% of drift.

**The slack of a link** is 2.6 s, and a resumed rank waits 2.5 s. Neither kind of evidence can follow the failure, so only
the 0.2 s in which a finalizing rank publishes its ledger limit them. See [simulator-findings.md](simulator-findings.md).

**Finalize** announces no sequence numbers. A rank enters the ledger as closed only when all its envelopes are
acknowledged, so a receiver that sees it there already has every envelope. That needs no state for each pair.

**Lingering after a failed job.** In about 3 of 100 loaded runs, a site stayed in `MPI_Finalize` after a remote rank's
death: the other site's launcher had killed a settled rank before it could confirm, so the wait lasted for the whole
`failure_timeout`. Two changes to the native abort, made on the guess that Open MPI's launcher hung, changed nothing.
After a verdict on the whole job a rank now lingers for at most 2 s; 96 of 96 runs then ended promptly.
