# The partial files of two attempts formed one checkpoint

**Found by** a model's reading of the manual, which left it to `--discard-checkpoints`. With real processes, attempt 3 read such a checkpoint, and both sites exited with 0.

**Symptom.** Each rank writes its own file, and the listing counts them. Attempt 1 fails after rank 0 has written checkpoint 20, and attempt 2 after rank 1 has. The listing then shows 20.

**Cause.** A checkpoint that was not listed at the start of an attempt counted as that attempt's work alone. Only the discard command made that true, and it is optional.

**Fix.** An incomplete checkpoint has the bound of a [late writer](late-writers.md): it is at most the first common one after the newest that any site lists. So at a site without a discard command,
every attempt that has joined and not succeeded counts as one. That also covers a leftover that is listed a whole interval late.

- A successful attempt may end before that number, as after a signal. Its checkpoint is usable, and the rule now passes on to the next attempt instead of ending.
- A skipped checkpoint counts as progress for `--max-repeated-failures`. Otherwise three failures at a distance of 1.5 intervals would have stopped a campaign that used to continue.
- [After a rollback](bug-late-writer-after-a-rollback.md) the rule has a lower limit, or every checkpoint up to the removed ones would be unusable.

Stopping with status 6 in place of the skip was rejected: the previous checkpoint is provably safe, and a stop costs a night. Requiring the option would stop every such campaign at its upgrade.

**Cost.** Without a discard command, a second failure between the first two new checkpoints costs one interval more, also if the model writes its checkpoints atomically. Each such failure [extends the skipped range](bug-skipped-range-grows.md),
so even a model that completes two between failures can stop progressing. Any discard command, even `true`, restores the earlier behavior if the locks are visible.

**What failed.** The first seeded test passed without the fix: random kills almost never leave a checkpoint incomplete at every site twice. With a fault for that, 28 of 300 simulated campaigns mixed files before the fix, and none after it.
Of 3,000, two still do. In both, a signal makes the simulated model begin a checkpoint while the previous one is incomplete. Listings show nothing of either, so no bound exists for such a model, and the manual now excludes it.

**Tests.** `partial_files_without_a_discard_command_never_mix_attempts` with real processes; `partial_files_without_a_discard_command_never_combine_checkpoints` and `lineage::*partial_files*` in the simulation.
