# Rounded heard times could bring an error forward

**Found by** reading the [bound on statuses](bug-statuses-of-late-ranks.md). No run has shown it.

**Cause.** Beside thousands of late ranks, a status has lower bounds of the heard times, and the exact ones follow up to a quarter of `failure_timeout` later. If the rank lost its relays in between, or they restarted,
it timed healthy ranks from their old times.

**Fix.** Until statuses have gone on for half of `failure_timeout` beyond a rank's time, the deadline uses its upper bound: the last rounded status, and at most a quarter of `failure_timeout` later.

**Wrong guess.** The first version made errors late in `scattered_silent_ranks_fail_although_every_monitor_rank_was_paused`. Ranks without any heard time were suspected, but the timer had been set from the upper bound,
and no status reschedules it. The bound now applies only near the deadline.

**Cost.** If a rank dies beside rounded statuses, and another then loses its relays, that one's error can be late by as much as it could be early.

**Test.** `rounded_times_make_no_failure_early_or_late`.
