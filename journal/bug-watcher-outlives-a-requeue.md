# The watcher of a requeued job cancelled its next run

**Found by** an independent, model-run test under Slurm.

**Symptom.** A job was requeued while `slurmd` of its watcher's node was dead. Its next run was cancelled, which ended the chain.

**Cause.** The old step survived, and saw a running job without its batch host.

**Fix.** The watcher exits if the job's restart count exceeds its own. A second independent test showed that a successor inherited the count of a requeued predecessor, which defeated that comparison, so `submit_successor.sh` removes it.

**Tests.** `example_watcher_from_before_a_requeue_leaves_the_job_alone` and `example_successor_does_not_inherit_the_restart_count`, with mocks.
