# A skipped discard mixed files, or prevented all progress

**Found by** an independent, model-run test of campaigns.

**Symptom.** After two kills in one checkpoint, a site read one file of each attempt. After a rollback at one site, every allocation started from the same checkpoint.

**Cause.** The discard was silently skipped if it would remove more than two checkpoints. Partial files then stayed, and the numbers of the complete ones stayed unusable.

**Fix.** The discard always runs, and [a start that would lose data is refused](checkpoint-rules.md). A rollback needs the removal at every site.

**Tests.** `partial_files_and_unequal_intervals_never_mix_attempts`, `rollback_and_supplied_checkpoints_need_every_site` and `lineage::*`.
