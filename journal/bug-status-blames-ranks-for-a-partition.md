# `status` blamed the other site's ranks at the start of a partition

**Found by** [a run of 17,280 ranks](target-size.md#status) on many machines. The first answer in a partition said that no relay hears the whole other site, and the next one named the link.

**Cause,** from the code. A relay's report of heard ranks expires after 1 s, and a link counted as stalled after 2 s. That does not depend on the size.

**Fix.** A link is also stalled once no relay of its destination is live or answers, and none of that site's ranks is heard in a running job. Those answers were `STALLED` before too.

**Cost.** None.

**Test.** `start_of_a_partition_is_not_blamed_on_the_ranks_of_the_other_site`.
