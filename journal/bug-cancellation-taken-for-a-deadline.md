# A cancelled campaign submitted its successors

**Found by** an independent, model-run test of [the query after a failed attempt](bug-short-grace-time-ends-the-chain.md).

**Symptom.** After `scancel`, with a batch host whose `slurmd` was 5.5 s late, both sites exited with 75.

**Cause.** The end of a completing job is the time of its cancellation, and counted as a deadline.

**Fix.** Only a running or suspended job has a deadline.

**What stays open.** A completing job that has released nodes has too few, which gives 76. `start_ranks.sh` reports the same, and must do so after the watcher has cancelled the job.

**Tests.** `late_signal_of_a_cancelled_job_asks_for_no_successor`, `known_issue_cancelled_job_that_has_released_nodes_asks_for_a_successor`.
