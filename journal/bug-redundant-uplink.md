# A node with two uplinks was cut off when one lost its carrier

**Found by** an independent, model-run design review.

**Symptom.** A node had its address on two interfaces, and Linux routed over the second when the first lost its carrier. Farlink closed the rank's
working connections, never dialed again, and the job failed.

**Cause.** The carrier was that of any interface with the source address, whichever interface the packets left through.

**Fix.** Before Farlink closes a socket or refuses a dial, it asks the kernel for the route's output interface. Requiring only that *no* interface
with the address has a carrier would be simpler, but would still refuse an address whose packets leave through an interface without it.

**Cost.** One netlink request for each socket or dial whose address is on an interface without a carrier. Not timed.

**Test.** `carrier_is_that_of_the_route_and_not_of_the_address` in `farlink-net`.
