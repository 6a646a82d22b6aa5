# The loss of a batch host ended the example's chain

**Found by** a model's reading of the manual, and for a reboot by an independent, model-run test under Slurm 22.05.

| Event | Cause | Fix |
| --- | --- | --- |
| The host dies, and the successor is queued for over an hour | The other sites only saw a silent `launch`, waited for `--restart-timeout`, and exited with 4 | The watcher runs the job's script again, with a command that exits with 75. Every site gets status 76, and submits its successor |
| The file system keeps the host's lock of the record | The successor exited as a duplicate | The watcher removes the lock file, once Slurm has given the host up |
| The host reboots within `SlurmdTimeout` | Slurm ends the whole job despite `--no-kill`, and so the watcher | The job permits a requeue. It exits at once if its script had reached its end, as after a preemption |

| Rejected | Why |
| --- | --- |
| Status 76 after `--restart-timeout` | Nothing shows that the lost site has a successor. Without one, each other site would hold a new allocation for `join_timeout` |
| A successor that is submitted at the start, with a dependency | If the script is killed before it cancels that job, a cancelled campaign continues |

**What stays open.** No process is left to tell the other sites of a requeue, so they still give up after `--restart-timeout`.

**Tests.** `slurm_campaign_lost_batch_host` and `slurm_campaign_rebooted_batch_host`.
