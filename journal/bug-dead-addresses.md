# Dead addresses of a relay's name prolonged an outage

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** With two further addresses that dropped packets, a cut of the LAN for 9 s ended a job with a `failure_timeout` of 10 s.

**Cause.** Any failed attempt moved the name to its next address, also during an outage, and all attempts then went there until one timed out after 4 s.

**Fix.** The address that last authenticated stays the preferred one. After a failure, or a second without a success, every second attempt goes to
the other addresses in turn. So the recovery does not depend on their number, and a gateway that has moved is still found.

**Rejected without building.** A plain rotation takes one interval for each dead address. Racing all addresses in each attempt multiplies the handshakes on a slow link.

**Cost.** With several addresses, the recovery can take one more interval between attempts.

**Tests.** The deployment case `dead_addresses_do_not_prolong_an_outage`, and the unit tests of `resolver.rs`. Its earlier test asserted the rotation, and was replaced.

## The rules for host names

| Subject | Rule |
| --- | --- |
| Host names | The address that last worked is tried first, and after a failure every second attempt goes to the others in turn. A name is resolved again when it is dialed, at most once a second, and the last answer outlives a name server outage. After a name has moved, its former address remains a fallback until a new one works |
| A name that resolves to loopback on its own machine | Nothing: the relay listens on all interfaces (except for `localhost`) |

Behind NAT, a relay listens on all interfaces also beside an IPv6 address of the same name.
