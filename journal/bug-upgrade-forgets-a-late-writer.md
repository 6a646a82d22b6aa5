# An upgrade forgot a late writer, and a restart coupled two attempts

**Found by** an independent, model-run test of upgrades.

**Symptom.** A node of the second site stayed paused across the upgrade from be13269d. It then overwrote a checkpoint of the next attempt, and a restart read that. Both sites exited with 0.

**Cause.** That release locks one byte for each site, and this one a byte for each rank, from the same offset. So `launch` missed the old lock at every site but the first, and the old record counts a missing lock as the end of the ranks.

**Fix.** The bytes of the ranks follow those of the sites, and `launch` tests both.

**Rejected.** To assume a late writer for every old record would cost a checkpoint after each upgrade.

**Test.** `lock_of_either_release_counts_only_for_its_site`.
