# `status` said `STALLED` at the end of a large job's join

**Found by** [runs of 17,280 ranks](target-size.md#status) on many machines. It named 85 ranks at the end of a join of 2.7 s.

**Likely cause.** A connected rank was [not silent in the first 2 s of a run](bug-status-stalled-at-join.md), at any size. But a site's first rank welcomes the others in turn.

**Fix.** That time grows by 0.5 ms for each rank, to 10.6 s at that size. The run on many machines was not repeated.

**Cost.** A rank that stops in that time is named only once its relays have closed its connections.

**Test.** `commit_of_a_large_job_has_more_time_to_spread`.
