# A paused site's finalize succeeded before it could know the verdict

The fix below now applies only to a rank that is [prepared](finalize-preparation.md).

**Found by** an independent, model-run test of [an earlier fix](bug-paused-rank-finalizes-alone.md).

**Symptom.** A site's ranks were paused in finalize for longer than `failure_timeout`. They got `Ok`, and the other site an error, if their relays had restarted (9 of 9 runs),
or if they resumed while the verdict crossed the link (8 of 10).

**Cause.** A rank took a relay's echo of its settlement for proof that it knew every verdict. That relay may lack one too.

**Fix.** Until it settles, a finalizing rank notes when it last saw any rank, itself included, silent for `failure_timeout`. A verdict on that silence comes within 3 s. The rank
confirms only once each rank that it monitors has been heard after that time, or it knows a verdict, or another rank has confirmed. A rank that is not heard becomes a verdict, so the wait ends.

**Rejected.** Only the rank's own stall as the trigger would miss a neighbor that was paused later. A silence after its settlement must not count: the others may have succeeded and exited.

**Cost.** If every rank has just seen such a silence, finalize takes about 3 s longer.

**One paused rank.** An independent, model-run test of this fix found no split outcome in 48 real runs that paused a whole site, but 8 in 48 that paused only one of its ranks.
Its neighbor settled before the silence was long, and so confirmed at once. A settled rank now also counts the long silence of a rank that its last status shows as unsettled:
until that rank settles, none can have succeeded. It waits to hear the others 2.25 s after that status, when their verdict on the silence is due.
Finalize takes that much longer, and a report. A first attempt waited 3 s, and so ended finalize more than 3 s after a pause of `failure_timeout`.

That silence is measured at the time of the status, not at the present. A rank that returns from its own outage has a stale ledger, and would wait for ranks that have long confirmed.
If its summaries hid their confirmations, their exit would give it a false verdict. So a settled rank that is itself paused or cut off during the other's silence [still confirms at once](bug-paused-settled-rank-splits-finalize.md).

On real processes, an independent, model-run test aimed the pause at that moment. The outcome split in 3 of 13 runs before this change, and in 0 of 17 after it. With the neighbor paused too, it split in 2 of 13.

**Tests.** `rank_that_is_paused_in_finalize_fails_with_the_others_at_restarted_relays`, `rank_that_is_paused_in_finalize_fails_by_a_verdict_that_still_crosses_the_link`, `site_with_one_paused_rank_has_the_outcome_of_the_other_site`, and against a false
verdict `finalize_succeeds_after_outages_that_end_within_the_timeout`. They run the engines in virtual time.
