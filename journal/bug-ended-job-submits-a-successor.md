# A cancelled or finished job submitted a successor

**Found by** an independent, model-run test under Slurm.

**Symptom.** slurmd was dead on the node of `watch_batch_host.sh` when the job ended. The watcher outlived the job, reported the loss of the batch host, and submitted a successor, which waited for the other site.

**Cause.** For a completing job, `squeue` lists only the nodes on which it has not completed.

**Fix.** The watcher queries only a running job.

**Test.** `slurm_campaign_cancellation_beside_a_lost_daemon`.
