# The skipped range grows with each failure

**Found by** an independent, model-run test of campaigns. It is fixed for a secret on each node, and stays open without a discard command.

**Symptom.** Without a discard command, and with an interval of 10, attempts were killed after 15, 15 and then always 25 steps. They started from 0, 10, 10, 10, 10 and 10, and the campaign stopped with
status 3 and 4. Before the rule for [partial files](bug-partial-files-without-a-discard.md), it finished. With a discard command and [a secret on each node](bug-late-writer-without-a-visible-lock.md), an attempt lost five checkpoints.
The manual and the warning spoke of one checkpoint.

**Cause.** Each failed attempt may have begun the checkpoint after its newest. The start stays, so the doubtful numbers add up: an attempt needs two checkpoints beyond the furthest that any earlier one has reached.
That used to need a surviving rank in every attempt. In those two setups, every failure now does it.

**Why the rule stays.** These bounds were rejected by argument:

| Bound | Why it is unsafe |
| --- | --- |
| The discard command has removed the range | It removes files, not ranks. The survivor of each attempt can write its number at any later time |
| A later attempt has completed 30, so it has rewritten 20 | A survivor can write 20 after that. Without a discard command, a listed 30 may be a leftover or the files of two attempts, and proves nothing about 20 |
| One range for each attempt | Each attempt that extends the range adds the next number, so in this case the ranges have no gap |

**Why no rule can serve both.** Attempt 1 fails near 20, attempt 2 lists 20 and fails near 30, and attempt 3 lists 30 and fails. In one execution each failure came between two checkpoints, and 20 and 30 are sound.
In another, each came within a checkpoint, and the model chooses its checkpoints by the clock, so attempt 3 has not rewritten 20. Both then have the files of two attempts, and every listing is the same.
Trusting 20 because 30 has followed would bound the range, but only for a model that repeats its numbers, which the manual does not require. That trades a safe stop for a wrong answer.

**Change.** Each rank also locks a file beside the record, whose file system must have locks between nodes anyway. So a secret on each node costs nothing. The warning names both limits of the range, and the remedy.

**Tests.** `copy_of_the_secret_on_each_node_costs_no_checkpoint`, and `known_issue_skipped_range_grows_until_the_campaign_stops`.
