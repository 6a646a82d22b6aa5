# A launch that returned from a hang discarded checkpoints, overwrote the record and ended its successor

**Found by** an independent, model-run test under Slurm: the end of the successor as a case, and the others from the code. All three then showed on real processes.

**Symptom.** A batch host hung, its watcher removed the record's lock, and later launches started attempts. When the host resumed, the waiting successor exited as a duplicate, which ended the chain.
A launch that had hung after its proposal ran its discard command, replaced the record with its older history, and started its attempt.

**Cause.** Only the lock excluded a second writer, and of two launches, the running or older one has precedence.

**Fix.** A launch reads the record before each discard, start and save, and when it first hears of another launch of its site. If the record has a later attempt than its own, it exits as a duplicate, without a notice.

**Rejected.** A replaced lock file proves nothing: the watcher also removes it beside a healthy launch whose `slurmd` has died. A periodic read would block a steady launch whenever the file system hangs.

**What stays open.** The check is not atomic with the write. A discard command that has already started, or a save that is paused after its check, continues; only the file system could fence those.
A successor still exits if no later attempt has started, since the record then shows nothing.

**Tests.** `superseded_launch_leaves_its_waiting_successor_alone`, `superseded_launch_discards_no_checkpoint`, `superseded_launch_does_not_overwrite_the_record`,
`known_issue_paused_discard_command_removes_the_checkpoints_of_a_successor`, `known_issue_returning_launch_ends_a_successor_that_precedes_any_later_attempt`.
