# Ranks prepare before they settle

**Problem.** Only a fault that begins after the last call of finalize [may split its outcome](bug-finalize-at-one-site.md). Two earlier faults did: [a cut of one direction](bug-one-way-cut-before-the-last-finalize.md),
and [a pause of two ranks of a site](bug-paused-settled-rank-splits-finalize.md). One site then exited 0 from a run that the other had failed. In both, a site settled on facts that predated the fault, and succeeded as soon as the last rank had settled.

**Fix.** The ledger has a fourth set. A rank is *prepared* once it knows that every rank is closed, its messages are acknowledged, and its local path has succeeded. It settles once all are prepared, or after a verdict.
A success thus proves that each rank has heard of every other after the last call, and has been heard after that.

| Option | Result |
| --- | --- |
| Sites settle in the order of the job file, with no new set | Rejected by reading: if the first site makes the last call, a cut toward it still splits the outcome |
| The new set beside the [wait after a long silence](bug-finalize-before-a-missing-verdict.md) | Built first. Both sites then saw the silence before they settled, and finalize took over 3 s after a pause of `failure_timeout`, which a test forbids |
| The new set instead of that wait | Built second. Every test of the wait passed, and so did the two that had shown a split. But it added the split below |
| **The new set, and that wait only for a silence that a prepared rank sees** | All those tests pass, and that split is gone |

**Cost.** One more crossing of the link in each finalize; not timed on real processes.

**What failed.** Without the wait, a site that was paused after it had prepared could resume, settle and succeed before the other site's verdict reached it. We had accepted that as a fault after the last call.
But a site stays prepared for the whole of the other's native finalize, where it used to be settled. An independent, model-run test on real processes paused a site there and restarted its relays:
one site exited 0 and the other 1 in 3 of 3 runs. Before the new set, both exited 0 in 3 of 3.

The simulator's ranks used to settle at once. They now prepare too, so it runs the same protocol as real ranks.

**Tests.** `cut_of_any_direction_just_before_the_last_finalize_fails_both_sites`, `site_with_two_paused_ranks_has_the_outcome_of_the_other_site` and `paused_prepared_rank_fails_by_a_verdict_that_still_crosses_the_link`, in virtual time.

## The four stages

A rank is *closed* when its envelopes are acknowledged. It is *prepared* when its payloads and rejections are too, every rank is closed, and its [local path](../docs/local-path.md#failures) has
finished; before that it declares a failure on a long unreceived message. It is *settled* when every rank is prepared, or after a declared failure, and *confirmed* when it knows that every rank is settled, and knows a declared failure or has a relay's echo of its own settlement. A prepared rank that sees a silence of `failure_timeout` also waits for another rank's confirmation, or until it hears all ranks 3 s later. It exits when all are confirmed, or have been silent for the timeout;
after a declared failure of the whole job it waits for at most 2 s. A site's first rank also waits, for at most the timeout after the
join, until every rank of its site has its welcome.
