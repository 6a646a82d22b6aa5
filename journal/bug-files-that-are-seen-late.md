# Files that the scripts saw late coupled two attempts

**Found by** an independent, model-run test of the operator's tools, three times, with a delay of 8 s and an interval of 20 s. The manual permits that delay.

| Trigger | Effect | Why the window for leftovers missed it |
| --- | --- | --- |
| A launch succeeds, and the next follows at once | The last checkpoint was dropped without a warning, and mixed after one death | A success turned the window off |
| An attempt lasts for eleven checkpoints | A leftover was mixed after two deaths | The listings get rarer, so the lower bound of the interval fell to 0, for the rest of the campaign |
| A checkpoint has several files | The partial files of two attempts were mixed | No listing shows an incomplete checkpoint |

**Cause.** The scripts may see a file a minute late, but the discard ran 0.2 s after the command's end. `launch` then guessed from the time of a checkpoint's appearance which attempt had written it.

**Fix.** No site proposes until every site has listed its checkpoints after that delay: half the interval, and at most a minute. The discard follows, so nothing is left to guess, and the window is removed.
The interval is the mean of the attempt's listings. Until an attempt has two checkpoints, that of the earlier ones counts too, and two minutes without one give the full minute.

| Rejected | Why |
| --- | --- |
| Mend the three cases of the window | It cannot see partial files |
| Skip the first new checkpoint after every failure | It [destroys matching checkpoints](checkpoint-rules.md#what-listings-of-numbers-cannot-decide) |
| Discard again beside the model | The command also removes the files that the model is writing |
| Wait only if a checkpoint was due | Its first file may be written long before a listing shows it |

**Cost.** With an interval of two minutes or more, every restart and every later launch waits a minute, also on a file system without a cache: 0.23% of a week with 16 failures and 7 allocations.

**What failed.** The first estimate divided the attempt's whole duration by its checkpoints. A silence of 30 s then looked like a long interval, and four tests of the time to a restart failed.
The estimate now ends at the newest checkpoint. With a least delay of 2 s, the time to write and to list a checkpoint made an interval of 2.5 s wait, so it is 3 s.

**What stays open.** If a campaign's first checkpoint comes early, and the failure comes at the second, within two minutes, the interval is underestimated. A stall gives the same listings.

**Tests.** `last_checkpoint_of_a_successful_launch_is_used_although_every_site_lists_it_late`, `leftover_of_a_long_attempt_that_is_listed_late_is_not_attributed_to_the_next` and
`partial_files_that_the_discard_command_sees_late_are_not_combined`, which fail without the fix, and `known_issue_early_first_checkpoint_of_a_campaign_shortens_the_wait_for_late_files`.
