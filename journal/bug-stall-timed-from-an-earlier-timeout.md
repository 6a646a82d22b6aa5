# An unrelated timeout counts as the start of a stall

**Open.**

**Found by** simulations of [the fix that dates a stall](bug-stall-timed-from-the-last-probe.md).

**Symptom.** At `T` = 60 s, a cut of 2 s is followed 3 to 23 s later by a payload stall of 2 `T` − 10 ms. The job fails with "no full-size packet" in 2 of 48 seeds, and in none of them without the cut.
One seed also fails with a stall of 117 s.

**Cause.** A relay takes a connection's timeout for its first evidence of a stall, unless 8 KiB of payload or a probe has passed since. The timeout may belong to the cut.

**Not built.** A probe after each timeout would tell the two apart, but [jumbo probes cause early errors](liveness-probes.md#one-full-size-probe-for-both-sites) at 64 kbps.

**Test.** `known_issue_stall_is_timed_from_an_earlier_timeout_of_a_connection`.

**Fixed** since: a stall is [timed from frequent small probes](small-segments.md#stalls-are-timed-from-the-last-probe), and the tests named here have become those of `stall_gaps.rs`.
