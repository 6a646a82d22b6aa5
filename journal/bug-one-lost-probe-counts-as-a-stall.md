# One unanswered full-size probe counted as a stall

**Finder.** A model's reading of the code, after `status` said `STALLED` for an idle link in 1 of 10 runs on an overloaded machine. This is the likely cause of that run, not a proven one.

**Cause.** `status` reports a probe that has had no answer for 2 s, and the retry came after `failure_timeout` / 16 + 0.5 s: 38 s by default.

**Fix.** The first retry is due after at most 1.5 s. Reporting only after a second loss would have delayed true reports. If the retry itself takes over 0.5 s,
`status` [still says `STALLED`](bug-slow-probe-retry-counts-as-a-stall.md) until its answer.

**Cost.** One more full-size probe for each relay and direction at the start of a stall, if `failure_timeout` exceeds 16 s.

**Tests.** `unanswered_probe_is_retried_before_it_counts_as_a_stall` and `only_the_first_retry_is_early_with_a_long_timeout`.
