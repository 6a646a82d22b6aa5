# A rank suspends its only working route beside a stalled gateway (open)

**Found by** an independent, model-run test of the core, on real processes: 8 of 12 runs with a `failure_timeout` of 8 s.

**Symptom.** One gateway of a site drops wide-area packets above 900 bytes. The other drops such packets on its LAN for 15.5 to 15.9 s, and is repaired. Both ranks fail about 7 s later.

**Cause.** The [check for another route](bug-suspension-of-the-only-route.md) trusts a relay's reachable ranks, which need only a control connection. So the rank suspends its bulk connection
to the second gateway for 8 s, which exceeds the watchdog's margin of 6 s.

**No fix was tried.** A suspension that ends within the margin, with its reconnection, would cover every useless alternative. It would also change the search of every rank whose gateway drops payload.

**Test.** `known_issue_suspension_of_a_bulk_connection_outlasts_the_stall_margin`.
