# A job that was requeued before its first attempt exited with 0

**Found by** an independent, model-run test of campaigns. After a failed prolog, or a preemption while it waited for the other site, the example's job completed at once with an empty log, and the other site's allocation idled.

**Cause.** [The script](bug-lost-batch-host-ends-the-chain.md) took a missing state directory to mean that it had stopped the other sites. That is also missing if the script has never begun, and a launch stops no site before an agreement.

**Fix.** The script leaves a marker at its end if an attempt has started. A requeued job exits, with a message, only for that marker or a submitted successor. The directory `nodes-JOB_ID` now outlasts the job.

**Test.** `slurm_campaign_requeue`.
