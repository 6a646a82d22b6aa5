# Lasting corruption gives a late error with a long timeout

**Open.** No fix has been tried.

**Found by** a simulator campaign for [another fix](bug-stall-timed-from-the-last-probe.md), with and without it.

**Symptom.** In `farlink sim --family stall-corruption --failure-timeout 10m --seed 8`, a site's only relay corrupts every frame from 1.3 s on. A pair's operations fail at 1,222.8 s, with a deadline of 1,213 s.
The same seed is 2 s late at `T` = 3 min, 9 s at 4 min and 5 s at 5 min, and in time at 30 s, 60 s and 2 min.

**Cause.** Not traced. The verdict is a pair's, not the link's.

**Test.** `known_issue_lasting_corruption_of_a_pair_is_reported_late_with_a_long_timeout`, at 4 min.

It no longer shows since [a forwarder holds only heartbeats](waits.md#a-report-that-held-heartbeats). Its test is now `reports_of_stalls_change_no_error_behind_a_forwarder`.
