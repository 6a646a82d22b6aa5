# A late writer was trusted if another site wrote checkpoints more often

**Found by** two independent, model-run tests.

**Symptom.** After a paused node and a later kill, the sites resumed from checkpoints of two attempts, and finished with status 0.

**Cause.** Any site's two new checkpoints counted as proof that the late writer's number was passed. The atmosphere's 110 thus cleared the ocean's 120.

**Fix.** Only checkpoints of all sites count.

**Tests.** `checkpoint_of_a_site_with_a_shorter_interval_does_not_pass_a_late_writer` and `late_writer_beside_a_shorter_interval_is_not_read`.
