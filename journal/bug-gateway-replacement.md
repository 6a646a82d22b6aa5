# The old and the new relay of a replaced gateway evicted each other

**Found by** two independent, model-run tests: of the join, and of the operator's tools.

**Symptom.** The manual said to drain a relay, move its host name, and start the relay there. After that was done for all of a site's gateways,
the job stopped, with every process alive.

**Cause.** The drained relay kept running and kept its ranks. Both processes dialed the peers, and each hello with another incarnation closed the
connections of the other. The relays of one site did the same to each other.

**Fix** (`relay/succession.rs`).

- A new incarnation still replaces the last at once, so a restart is as fast as before. Only the return of an earlier one shows two live processes.
  The peer then prefers one that has ranks and does not drain, and otherwise the shorter uptime. No wall clock is read.
- The refused process closes its LAN connections and trunks at growing intervals, so that ranks look up the name again. The first dial after that still takes
  the cached address, so one release is not enough.
- A relay behind a firewall that forbids dialing gets no refusal. So a drained relay that reaches no relay of a site releases its ranks too.

**Rejected.** An exit of the refused process: a second start by mistake, at an address that no rank dials, would then end the working relay.
A release is harmless if the name has not moved.

**Cost.** With a site's only relay replaced, the longest step of a job took 1.4 s. The ranks of a drained relay with a host name reconnect during a cut,
every 16 s once it lasts. A relay's hello has about 5 more bytes.

**Tests.** The deployment cases `gateway_replacement_beside_the_old_relay`, `gateway_replacement_beside_an_old_relay_that_cannot_dial` and
`gateway_replacement_with_shared_connections`, which fail with the previous release, and the unit tests of `succession`.

## How relays and ranks find the replacement

The other sites probe a drained relay's address twice a second, or less often on a slow link, so they also find a new relay that cannot dial.
A relay also drains when it sees its own host name move. If the old gateway has the name in its own `/etc/hosts` and the site cannot dial, do not omit
the drain: the old relay would keep its ranks after the other sites have left it.

Of two processes with one name, the other relays use one that has ranks and is not drained, or else one with ranks at its `wan_address`, or else the newer. The other process makes its
ranks look up its host name again, at intervals that grow from 0.5 s to 16 s. So does a drained relay that reaches no relay of some site.
Ranks whose name service still gives the old address lack that relay, so lower the name's time to live first.
