# The example's model ran before anything watched its batch host

**Found by** a rerun of an independent, model-run test under Slurm, which kills the batch host at the model's second checkpoint. The job then kept its other nodes until its time limit.

**Cause.** `watch_batch_host.sh` started its step after a sleep of 1 s, and `farlink launch` did not wait for it.

**Fix.** The step starts at once, and the job's script waits for its first line of output, for at most 60 s. That line passes through `srun`, so no file cache delays it. The script ignores SIGTERM only after that wait, so a cancelled job starts no launch.

**Cost.** The time to start a step, once in each job, or 60 s if the job's last node does not answer.

**What stays open.** A job still idles if its batch host dies while no such step exists: during that wait, or after the loss of the step's own node. With `--no-kill`, only a process of the job can end it.

**Tests.** `slurm_campaign_batch_host_lost_after_a_slow_start_of_its_watcher`, and `known_issue_batch_host_that_dies_before_the_step_of_its_watcher_leaves_the_job_idle`.
