# Ranks prepare before they settle

**Problem.** Only a fault that begins after the last call of finalize [may split its outcome](bug-finalize-at-one-site.md). Two earlier faults did: [a cut of one direction](bug-one-way-cut-before-the-last-finalize.md),
and [a pause of two ranks of a site](bug-paused-settled-rank-splits-finalize.md). One site then exited 0 from a run that the other had failed. In both, a site settled on facts that predated the fault, and succeeded as soon as the last rank had settled.

**Fix.** The ledger has a fourth set. A rank is *prepared* once it knows that every rank is closed, its messages are acknowledged, and its local path has succeeded. It settles once all are prepared, or after a verdict.
A success thus proves that each rank has heard of every other after the last call, and has been heard after that.

| Option | Result |
| --- | --- |
| Sites settle in the order of the job file, with no new set | Rejected by reading: if the first site makes the last call, a cut toward it still splits the outcome |
| The new set beside the [wait after a long silence](bug-finalize-before-a-missing-verdict.md) | Built first. Both sites then saw the silence before they settled, and finalize took over 3 s after a pause of `failure_timeout`, which a test forbids |
| **The new set instead of that wait** | Every test of the wait passes, and so do the two that had shown a split |

**Cost.** One more crossing of the link in each finalize; not timed on real processes. The deleted wait also covered a pause that begins after a rank is prepared and before it settles. That is a fault after the last call, which may split the outcome in any design.

The simulator's ranks used to settle at once. They now prepare too, so it runs the same protocol as real ranks.

**Tests.** `cut_of_any_direction_just_before_the_last_finalize_fails_both_sites` and `site_with_two_paused_ranks_has_the_outcome_of_the_other_site`, in virtual time.
