# Early failures whose fix needs more dials

These bugs have tests, and no fix was built. In each, a rank lacks evidence that only further dials or probes would give, at a time when it cannot tell the fault from an overload. Those reactions [collapsed a slow host](bug-collapse-of-a-slow-host.md).

| Bug | Why a later failure is no fix | Test |
| --- | --- | --- |
| A rank's first five relays fall silent, and the others seconds later, for almost `failure_timeout`. The rank has yet to dial those, so both times add up | The rank sees exactly what it would if it were cut off, and that error must come within 3 s of the timeout. Adding the time of the search, 9 s with 16 relays and 28 s with a full overload allowance, would make every such error that late | `known_issue_search_for_a_working_relay_counts_as_part_of_the_next_outage` |
| A rank pauses among many lost ones before its first probe | A timeout from each rank's first probe would make the errors of every lost host late | `known_issue_rank_that_pauses_among_many_lost_ones_is_excluded_with_them` |
| Overloaded hosts need longer than a gap of 0.8 s between two cuts for their handshakes and answers. In the simulation with limited processors, every finalize of 144 ranks then fails, and none without that limit | An accepted connection needs no processor time of its peer, but a paused rank's kernel accepts too. If it restarted a timeout, a cut would delay the error for a pause by up to the timeout | `known_issue_overloaded_hosts_miss_a_short_gap_between_two_cuts` |

**To try for the second.** A rank among lost ones probes the first live rank behind them, as their predecessor does. That one could name the former to the latter. It would add a probe to each search of an overloaded site, so it needs a run on many machines.
