# Four ways in which a usable link ended a job

**Found by** independent, model-run tests of the core, on real processes. Each has its own entry.

- [A link slowed, and kept its buffer](bug-long-queue-taken-for-a-cut.md)
- [Short cuts beside paused relays](bug-paused-relay-takes-full-size-probes.md)
- [A payload stall beside many named runs](bug-long-probes-in-a-payload-stall.md)
- [Three of four gateways dropped payload on their LANs](bug-search-among-stalled-gateways.md)
