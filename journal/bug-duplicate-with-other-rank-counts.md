# A duplicate with other rank counts failed the waiting submission

**Found by** an independent, model-run test of the operator's commands.

**Symptom.** A named submission waited to join, and another of that name had other rank counts. Both failed with `the job files differ`.

**Cause.** The conflict of two slots was symmetric.

**Fix.** The slot whose period of use began over 2 s earlier keeps the name. The refusal is recorded there as that of another job file is without a name: a duplicate changes nothing, and a late site's is a failed start.
Relays report the age of the period. With only their own observations, the two ends of a link that had been cut would each keep their own site's submission, and both would wait for `join_timeout`.

**Cost.** One more field in the report of a named slot.

**Tests.** `duplicate_with_other_rank_counts_fails_alone`, and `late_site_with_other_rank_counts_is_a_failed_start_for_the_waiting_site`, which passed before too.
