# The example's chain broke on ordinary events of Slurm

**Found by** an independent, model-run test of a campaign under Slurm, and a model-run comparison with Slurm's source and public bug reports.

**Symptom.** The death of the batch host left the other nodes idle until the time limit. `scancel` left the other site waiting for an hour. One failed `squeue` removed the deadline, and one failed `sinfo`
ended the campaign. A crashed node cost 6.5 minutes beside a spare. Successors lost their partition, and `SQUEUE_PARTITION` or `--export=NONE` broke every attempt.

**Cause.** `--no-kill` also spares a job without its batch host. Each query was made once, and in the user's environment. Only silent ranks marked a node.

**Fix.** A step on another node watches the batch host. The script outlasts SIGTERM, repeats queries without the user's filters, and tests each used node after a failure.
`launch` reads the job's end every 30 s.

**Tests.** `slurm_campaign_lost_batch_host` and `slurm_campaign_cancellation`.
