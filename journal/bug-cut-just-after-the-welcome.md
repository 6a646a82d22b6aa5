# A host that is cut off just after its welcome gets late site-local errors (open)

**Found by** an independent, model-run test of the core.

**Symptom.** A lasting cut began between a rank's welcome and the next status of a relay. At `T` = 9 s, its site-local operations failed 22.3 s after the cut, and those of the other ranks within 11.8 s.
That happened in 4 of 4 runs with 4 + 4 ranks, and in 0 of 3 with the same cut after the join.

**Cause.** A committed join waits for a status, and a verdict ends that wait with a success. Only then does the local path start, with a timeout of its own, and without the verdict on its rank.

**Open.** No fix was tried.

**Test.** `known_issue_join_of_a_rank_that_is_cut_off_succeeds_after_the_timeout`, in virtual time. It shows the late success of the join.
