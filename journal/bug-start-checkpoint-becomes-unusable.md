# An attempt's own start checkpoint became unusable

**Found by** an independent, model-run test of campaigns. A node went silent while the other site completed 40, a signal ended the next attempt at 23, and the attempt from 23 failed.
The restart discarded 23. With the documented retention, no checkpoint was usable, and every site stopped with status 6.

**Cause.** Only the success of its attempt exempted 23 from the late writer's range, and the next start reset that evidence. A start beyond 40 replaces the range, but one below it left the range as it was.

**Fix.** No range extends to the checkpoint of the last attempt. The record already marks each earlier number that was unusable at that start.

**Cost.** If a rank without a visible lock overwrites that checkpoint, each restart from it now reads the file, and not only the first. That is the
[known exception](../docs/campaigns.md#ranks-that-outlive-their-attempt) for the last checkpoint of a successful attempt.

**Test.** `start_checkpoint_below_the_newest_one_of_a_late_writer_stays_usable`.

With 3,000 seeds, the seeded campaigns show two known issues, at which their tests stop: a cancellation after a discard (seed 979), and overlapping checkpoints without a discard command (seed 2,093).
