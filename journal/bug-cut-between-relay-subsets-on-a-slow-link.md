# On a slow link, a cut between two relay subsets ended a job that had a route

**Found by** an independent, model-run test of [the fix for fast links](bug-partial-cut-between-relay-subsets.md).

**Symptom.** With four relays a site and subsets, two gateways lost their paths to two of the other site. A message of 64 bytes between their ranks never arrived, and both
sites failed with "unreachable from rank": 7 of 7 real runs with gateways of 150 kbps to 1 Mbps. The job survived at 5 Mbps, with `direct` attachment, and without the cut.
It failed before that fix too.

**Cause.** `SiblingReport::live_peers` was empty unless the link was `Fast`, so no relay learned that a sibling heard a peer that it did not.
The list was first made for the division of `max_rate`.
Why the waiting pair adds no relay through its own timeouts was not traced.

**Wrong guesses.** Two earlier real runs, at 300 and 200 kbps, survived the cut. So does a job whose separated ranks exchange nothing.
A low `max_rate` does not show the bug in virtual time, because the link stays `Fast` even at 64 kbps. The test limits the gateways instead.

**Fix.** A relay lists its live peers unless the link is `Down`. The message format is unchanged.

**Cost.** On a slow link too, ranks add relays while a sibling hears a peer that their relay does not. A relay also leaves a share of `max_rate`
to a slow sibling with separate peers, which may not use all of it.

**Test.** `ranks_add_relays_after_a_cut_between_their_subsets_on_a_slow_link`, in virtual time, with gateways of 160, 400 and 800 kbps.
Before the fix, its case of 400 kbps ended with `Unreachable`.

**Not confirmed on real processes.** In an independent, model-run test of this fix, 15 jobs at 120 to 800 kbps passed without it too.
