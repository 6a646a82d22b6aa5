# Two runs proceeded under one name

**Found by** an independent, model-run test of gateways and operator commands.

**Symptom.** While all ranks of a named run were paused, a submission of that name with other rank counts joined. Both runs succeeded, and would have shared their checkpoint files.

**Cause.** Other rank counts make another slot, and a conflict required a use of the first slot within 3 s.

**Fix.** The slots of a name now hold each other back as the ranks within one slot do. A submission waits beside a silent open run, and beside a failed run whose ranks are still heard. It is refused once the open run is heard again.
A rank that returns after `failure_timeout` is refused if another run has begun under its name.

**The first fix was incomplete,** as a second independent, model-run test showed. A slot that had been in use since its last run, as in a chain, was exempt from every conflict. And two waiting submissions could both join
in the 5 s that their conflict takes. Only an open run now exempts a slot, and a new rank waits while ranks of the other slot do
(`submission_with_other_rank_counts_does_not_join_beside_the_next_submission_of_a_chain`). The [later one is then refused](bug-duplicate-with-other-rank-counts.md).

**Limit.** Two complete submissions that reach the relays within milliseconds of each other can still both join. A relay that restarts during the pause does not learn of the silent slot. One relay of any site that knows it suffices, because its refusal holds the join.

**Cost.** After the loss of all nodes, a submission with other rank counts now waits for `failure_timeout`, like one with equal counts.

**Tests.** `submission_with_other_rank_counts_waits_beside_a_paused_run_and_is_refused_when_that_resumes`, `run_that_resumes_after_the_failure_timeout_does_not_continue_beside_its_successor`.
