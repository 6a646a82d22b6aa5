# A late writer coupled two attempts after a rollback

**Found by** an independent, model-run test of campaigns.

**Symptom.** A node is paused just before checkpoint 80, and the launches end. The user goes back from 60 to 40. Attempt 2 writes 60 and 80, the node returns and writes its 80, and a rank dies.
Attempt 3 read the 80 of two attempts, and both sites exited with 0. `launch` had seen the lock and warned, but skipped 60.

**Cause.** A [late writer](late-writers.md) had only an upper limit: the newest checkpoint of any site. After a rollback, that limit would make every repeated checkpoint unusable.
So the last attempt's writer got the limit of the remaining listing, and an earlier one was dropped unless it held a lock. But removing files does not move a paused rank back.

**Fix.** A writer also has a lower limit (`LateWriteRange`): the checkpoint from which the campaign would have continued without the rollback. Every ordinary restart already relies on that limit.
At a rollback, the record moves its writers into a list of such ranges, with or without a lock. Each ends as before, when a start has passed it. The list is in the part of the record that the former release ignores.

| Rejected | Why |
| --- | --- |
| Keep the upper limit alone | After a rollback from 1,000 to 100, every failure before 1,040 would return to 100 |
| One range with both limits | The next failure that may leave a writer, at 120, would widen it to the same |
| Stop with status 6 while the lock is held | It misses an invisible or evicted lock, and a dead node can keep its lock for long |

**Cost.** After a rollback, a failure just behind the removed checkpoints costs one interval more. The first new checkpoint after the rollback is no longer skipped.

**What stays open.** The record drops a writer once a restart has passed it, so a later rollback to before its number is unprotected. Keeping it needs a list that grows with each failure, and was not tried.
And if every launch was killed before it recorded the newest checkpoints, and the user removes those, nothing shows how far the writer had come.

**Tests.** `late_writer_from_before_a_rollback_is_not_read` and `late_writer_from_before_a_rollback_costs_only_its_own_checkpoint`, which both fail without the fix, and two `known_issue_*_after_a_rollback`.
