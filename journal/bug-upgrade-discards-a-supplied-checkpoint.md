# The first launch after an upgrade discarded a supplied checkpoint

**Found by** an independent, model-run test of the operator's tools.

**Cause.** Only a sealed record shows that a later checkpoint is the user's, and release be13269d seals none. So the checkpoint counted as a leftover of the last attempt.

**Fix.** A checkpoint that such a record lacks counts as supplied, unless every site has it. The message now says that it relies on the record.

**Cost.** A real leftover stops that one launch with status 6.

**Test.** `checkpoint_that_a_record_of_release_be13269d_lacks_is_not_discarded`.
