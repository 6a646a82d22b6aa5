# Payload stalls added up for a rank that was cut off during their gap

**Found by** the simulator: 10 of 300 seeds ended with an unreachable rank.

**Cause.** The end of a link's stall restarts every pair's count once some rank has had an acknowledgment since. A rank that missed the gap took the gap's last full-size probe for that end, and the last acknowledgment could precede it.

**Fix.** For such a rank, any acknowledgment since its last status counts. None of the 300 seeds fails.

**Tests.** `stalls_do_not_add_up_for_a_rank_that_is_cut_off_during_their_gap`, `rank_that_has_missed_a_gap_restarts_its_pairs_after_any_acknowledgment_since_its_outage`.
