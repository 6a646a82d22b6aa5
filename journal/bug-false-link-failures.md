# Four ways in which a usable link ends a job

**Found by** independent, model-run tests of the core, on real processes. All four are **open**, and their causes are from reading the code.

| Trigger | Cause | A fix to try |
| --- | --- | --- |
| A link drops from 400 to 1 Mbps, and its router keeps a buffer of 2.25 MB; `failure_timeout` is 10 s | Only an echo proves liveness, dated by its send time. A probe waits 18 s each way behind the job's own bytes | Postpone the failure while authenticated bytes arrive |
| Cuts of 2 s, 0.9 s apart, beside a paused relay at each site; `failure_timeout` is 3 s | The paused relay's kernel completes the handshake, and so takes the one full-size probe of a gap. Each cut adds 0.5 s to the stall | Send full-size probes only to a relay that has answered one, and remember that across a cut |
| A payload stall beside 20 or more named runs | A small probe has a report for each run, up to 4 KiB, so it is no longer small | Rotate the runs in probes of about 400 bytes. Each run's heard times then arrive less often, which a short `failure_timeout` may not tolerate |
| Three of four gateways at each site drop LAN packets above 900 bytes; `failure_timeout` is 4 to 10 s | Each pair searches the 16 routes by timeouts, forgets the working one at each acknowledgment, and fails after five | Keep the last working route until it times out |

The simulator shows the second in 1 of 10 seeds, and the third in 10 of 10 with 28 runs and in none with 12. It cannot show the first, because its queue is a duration. One pair of rank engines in virtual time did not show
the last, with six or eight relays a site, and with long messages or batches of short ones.

**Tests.** `known_issue_short_cuts_beside_paused_relays_add_up_to_a_payload_stall`, `known_issue_payload_stall_beside_many_named_runs_counts_as_a_cut`.
