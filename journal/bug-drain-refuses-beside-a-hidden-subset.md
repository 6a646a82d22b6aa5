# `drain` takes the ranks of relays that do not answer for paused

**Open.** No fix has been tried. It is a regression of [the fix for a paused rank](bug-drain-ignores-a-paused-rank.md), which stays: a false approval ends the job, and a false refusal does not.

**Found by** an independent, model-run test of that fix, on real processes.

**Symptom.** A site had four relays with subsets, and the operator's machine reached only two. `drain` of one of those exited 1 with "it is the only known route for rank 2",
which used only the other two (4 of 4 commands in 2 runs). It approved with all four reachable (2 of 2), and before that fix (4 of 4).

**Cause.** `find_dependent_ranks` counts an unfinished rank as paused unless a relay that has answered reaches it.

**Test.** `known_issue_drain_takes_the_ranks_of_a_hidden_relay_subset_for_paused`.
