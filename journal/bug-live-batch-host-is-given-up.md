# The example's chain ended if Slurm gave up a running batch host

**Found by** an independent, model-run test of campaigns. Only `slurmd` of the batch host died, under Slurm 22.05, and no job was left at either site.

**Cause.** `farlink launch` kept running there. The watcher's launch was a duplicate, so it submitted the successor and cancelled the job. The successor started at once, and was a duplicate too.
The old launch then failed three attempts, because `start_ranks.sh` found no job.

**Fix.** Without a job, `start_ranks.sh` exits with 75, so every site gets status 76. The watcher defers that successor by 3 minutes, in which the old launch ends.

**What stays open.** If an administrator sets the running batch host `DOWN`, Slurm ends the whole job without a requeue. No process is left that could submit a successor or tell the other sites.

**Tests.** `slurm_campaign_lost_daemon_of_batch_host` and `known_issue_live_batch_host_that_is_set_down_ends_the_chain`.
