# A short listing, or a supplied checkpoint, led to a discard

**Found by** an independent, model-run test of campaigns.

**Symptom.** One listing that ended early cost ten checkpoints. A checkpoint that the user had supplied between two launches was removed.

**Cause.** Each decision used one listing, and every unknown checkpoint was attributed to the last attempt.

**Fix.** [The record remembers listings, and doubtful ones are repeated](checkpoint-rules.md).

**Tests.** `short_and_failed_listings_destroy_nothing`, `supplied_checkpoint_is_never_discarded_or_overwritten` and `irregular_campaign_finishes_and_loses_no_matching_checkpoint`.
