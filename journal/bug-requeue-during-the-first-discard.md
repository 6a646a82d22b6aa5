# A job that was requeued during its first discard idled

**Found by** an independent, model-run test under Slurm.

**Symptom.** The other site stopped with status 4, and the requeued job waited for it for `join_timeout`.

**Cause.** A launch stops the other sites from the agreement on. But [the marker](bug-requeue-before-the-first-attempt.md) for that came from `start_ranks.sh`, after the discard and the listing.

**Fix.** The discard command, which is the first command after an agreement, creates the marker.

**Test.** `slurm_campaign_requeue_during_the_discard`.
