# After a rollback, `launch` did not test the lock of a late writer

**Found by** an independent, model-run test of campaigns. A paused rank kept its lock, a restart passed its checkpoint 40, and the user went back to 20.
The next launch ended successfully at 40, the rank overwrote that, and the launch after it combined two attempts.

**Cause.** The attempts whose locks are tested before a start were filtered by the previous start's checkpoint. So the new attempt seemed to begin without a lock, and its success exempted its checkpoints.

**Fix.** The filter uses the lower of the previous and the selected checkpoint.

**Test.** `lock_of_a_late_writer_that_a_restart_has_passed_is_tested_after_a_rollback`.
