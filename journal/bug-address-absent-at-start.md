# A rank that started while its host had no address was reported as exited

**Found by** an independent, model-run test of the core.

**Symptom.** A host lost its LAN address for 1 s while its rank began the join. The join succeeded, and the site then reported that the live rank had ended without finalizing.

**Cause.** The addresses were listed once, before the join, so the rank advertised none. A dial without a target counted as a refusal, which means an exit.

**Fix.** The rank lists its addresses again when the first relay accepts it, which precedes every join message. If it has gained one, it replaces its listeners and its contact.
A dial without a target now runs into the timeout.

**Rejected, and not built.** Waiting for an address before the join would block a site on one machine that has only loopback, and would miss a host whose container bridge keeps its address.

**Cost.** A second pair of listeners for a moment in each join. The second listing can wait for the kernel's `rtnl` lock on a network thread, before the rank has joined. Two hosts that never have a usable address fail after `failure_timeout`, not at once.

**Limits.** An address that appears after a relay has answered over another network is not advertised. With `FARLINK_LOCAL_INTERFACE`, an interface without an address at the start is still an error that names it.

**Tests.** `ranks_advertise_an_ipv4_address_that_appears_during_the_join`, its IPv6 variant, and `rank_without_an_address_is_unreachable_and_not_exited`.
The tester's job of 3 + 3 ranks, which had failed 3 of 3 times, passed 3 of 3.
