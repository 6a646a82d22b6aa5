# A late writer coupled two attempts after a rollback

**Found by** an independent, model-run test of campaigns.

**Symptom.** A node is paused just before checkpoint 80, and the launches end. The user goes back from 60 to 40. Attempt 2 writes 60 and 80, the node returns and writes its 80, and a rank dies.
Attempt 3 read the 80 of two attempts, and both sites exited with 0. `launch` had seen the lock and warned, but skipped 60.

**Cause.** A [late writer](late-writers.md) had only an upper limit: the newest checkpoint of any site. After a rollback, that limit would make every repeated checkpoint unusable.
So the last attempt's writer got the limit of the remaining listing, and an earlier one was dropped unless it held a lock. But removing files does not move a paused rank back.

**Fix.** A writer also has a lower limit (`LateWriteRange`): the checkpoint from which the campaign would have continued without the rollback. Every ordinary restart already relies on that limit.
At a rollback, the record moves its writers into a list of such ranges, with or without a lock. The list is in the part of the record that the former release ignores.

| Rejected | Why |
| --- | --- |
| Keep the upper limit alone | After a rollback from 1,000 to 100, every failure before 1,040 would return to 100 |
| One range with both limits | The next failure that may leave a writer, at 120, would widen it to the same |
| Stop with status 6 while the lock is held | It misses an invisible or evicted lock, and a dead node can keep its lock for long |

**Cost.** After a rollback, a failure just behind the removed checkpoints costs one interval more. The first new checkpoint after the rollback is no longer skipped.

**Two later finds**, from the same test:

| Find | Cause | Fix |
| --- | --- | --- |
| A rollback to before a writer that a restart had passed was unprotected | The record dropped the writer | No writer leaves the record. One is ignored only while the start is beyond it. Above 500 ranges, the lowest are merged |
| The writer's checkpoint 40 appeared while an attempt was at 15, and the next failure skipped everything up to 50 | It counted as that attempt's newest | The listing is divided at each writer's lower limit, and each part gets a range of its own. That covers both readings, so it assumes no interval |

**What stays open.** If every launch was killed before it recorded the newest checkpoints, and the user removes those, nothing shows how far the writer had come. Records, listings and locks are those of a lost launcher
beside a dead node, after which the campaign must continue unattended, and for each finite range there is a writer beyond it.

**Tests.** `late_writer_from_before_a_rollback_is_not_read` and `late_writer_from_before_a_rollback_costs_only_its_own_checkpoint`, `late_writer_that_a_restart_has_passed_is_not_read_after_a_rollback`
and `late_write_after_a_rollback_leaves_the_checkpoints_before_it_usable`, which all fail without their fix, and `known_issue_late_writer_beyond_every_record_is_read_after_a_rollback`.
