# A slow or lost retry of a full-size probe counts as a stall (open)

**Found by** reading [the fix for one lost probe](bug-one-lost-probe-counts-as-a-stall.md). It is confirmed with the relay engines in virtual time, and was not tried on real processes.

**Symptom.** `status` says `STALLED` at a `progress_age` above 2 s. On an idle link with the default `T`, that age peaks at:

| Fault | Peak |
| --- | --- |
| One probe is lost, or the peer pauses for 0.7 s | Below 2 s |
| Both, with the pause at the retry | Above 2 s |
| The probes' connections fail for 1.8 s, which includes the retry | Above 30 s |

**Cause.** The age counts from the oldest unanswered probe. Its first retry is due after 1.5 s, and the next only after `T` / 16 + 0.5 s.

**Open.** No fix was tried. More frequent retries would load the slowest links, and a later report would delay true ones.

**Test.** `known_issue_slow_or_lost_retry_of_a_probe_counts_as_a_stall`.
