# A paused, settled rank lets its site finalize alone

**Fixed** by [a further step of finalize](finalize-preparation.md).

**Found by** a model-run reading of [the fix for one paused rank](bug-finalize-before-a-missing-verdict.md), and reproduced with the engines in virtual time. An independent, model-run test on real processes then saw it in 2 of 13 runs.

**Symptom.** Rank 1 is paused in finalize from before the last call, and resumes just before the other site's verdict on it. Its neighbor, rank 0, has settled, is paused too, and resumes 50 ms or more after it.
Both succeed, and the other site fails. No data is lost.

With `T` = 8 s and 0.2 s until the other site hears of the return, pauses of 10.55 to 10.7 s split the outcome. With 1 s, those of 9.75 to 10.7 s do. If both ranks resume together, none does.

**Cause.** By reading: rank 0 sees no status that shows rank 1 as both long silent and unsettled, so it confirms at once. Rank 1 then relies on that confirmation.
To count a silence at the present time instead could give a false verdict on ranks that have succeeded and exited.

**Test.** `site_with_two_paused_ranks_has_the_outcome_of_the_other_site`.
