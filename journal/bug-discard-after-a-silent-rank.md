# The next launch deleted the final checkpoint after a silent rank

**Found by** an independent, model-run test of campaigns.

**Symptom.** A rank was silent and then killed. The next attempt wrote one checkpoint and finished, and the next launch discarded it at both sites.

**Cause.** The first new checkpoint after a silence is distrusted, and nothing but a second one ended that doubt.

**Fix.** `launch` tests the locks of earlier attempts before each listing beside the model. After a success, it trusts the checkpoints that followed a free lock.
A test at the end alone would not do: the late writer could write just before it, and exit.
Nor does a listing after the lock's end, as a later independent test showed: the last checkpoint may be in progress then. So the lock must end before the attempt, or before its signal.

**Cost.** A rank whose lock the file system has dropped, and that returns after that success, is no longer covered.

**Tests.** `last_checkpoint_after_a_silent_rank_is_kept` and `last_checkpoint_of_a_completed_attempt_is_used_unless_a_late_writer_had_its_lock`.
