# `status` says `HEALTHY` beside a new relay that no rank has reached

**Found by** an independent, model-run test of gateway replacement, at a site with two relays, for half a second after the new relay's start.

**This is no bug.** The first guess was that the sibling's route test counts for the new relay. But the answers changed to `DEGRADED` when the run was 2 s old, and that test replaces the gateway as soon as the run begins.
Ranks connect to their other relays in that time, so `status` then requires only one tested route for each rank, which the sibling gave. With the replacement 3 s later, all 72 queries of three runs said `DEGRADED`.
