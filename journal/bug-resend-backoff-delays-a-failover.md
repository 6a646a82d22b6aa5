# The backoff of resends delays a failover

**Found by** an independent, model-run test of commit 666c1b0c, which stopped the resends to a slow receiver.

**Symptom.** A rank is paused three times for 3 s, and a gateway of its site then loses its LAN. One step takes 9.4 s instead of 1 s (4 of 4 runs).

**Likely cause.** The rank stays reachable through the other relay, so its peer learns of no disruption. The frames in the lost gateway wait for the overload allowance.

**Open.** No fix was tried, and there is no test. The commit stays, because resends had doubled or tripled the load of a slow host. A relay could report the loss of a rank's connection to that rank's peers.
