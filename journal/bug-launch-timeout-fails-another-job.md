# The timeout of a stray launch failed another job's waiting ranks

**Found by** an independent, model-run test of [the report of a failed launch](bug-status-after-a-launch-without-ranks.md).

**Symptom.** A launch reached `join_timeout`, and ranks without a label that waited at the other site failed.

**Cause.** Its report is a failed start, which fails the unlabelled submissions that have waited for it.

**Fix.** A launch without an attempt reports nothing while the relays list a submission that no run has followed. `status` then shows that submission.

**Test.** `timeout_of_a_launch_leaves_the_waiting_ranks_of_another_job_alone`.
