# A one-way cut just before the last call of finalize splits the outcome

**Fixed** by [a further step of finalize](finalize-preparation.md).

**Found by** an independent, model-run test of the fixes to finalize, on real processes.

**Symptom.** Three of 2 + 2 ranks wait in finalize, and all packets from the first site to the second are dropped for good. The last rank, at the second site, calls finalize 0.02 to 0.5 s later.
The first site succeeds, and the second fails with "made no progress": 12 of 13 runs at `T` = 3 s, and 2 of 2 at 20 s. In the one other run, a cut of 5 s healed. No data is lost.
No run split with a cut of both directions (8 runs), of the other direction (1), or 1 to 5 s before the call (4). It is older than the latest fixes (3 of 3).

**Cause.** By reading: the second site's reports arrive until its TCP connections stall. The last rank finds the job closed at once, because the others closed before the cut, and settles.
The first site learns both, settles and confirms. Its own settlement never reaches the second site. [The rule against earlier cuts](bug-finalize-across-an-earlier-cut.md) thus tests only one direction.

**It can be fixed,** unlike the split by [a later fault](bug-finalize-at-one-site.md). A rank would settle only once every site has acknowledged that the job is closed, which takes a message in each direction
after the last call. That needs another set in the ledger, so a new protocol version, and one more crossing of the link in each finalize. It was found too late to test such a change.

**Test.** `cut_of_any_direction_just_before_the_last_finalize_fails_both_sites`, in virtual time.
