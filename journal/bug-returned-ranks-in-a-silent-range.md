# Ranks that had returned were excluded with lost ones

**Found by** an independent, model-run test of the [bounded failure detector](bounded-failure-detector.md), which predicted it from the code.

**Symptom.** 40 hosts were cut off, and all but the first eleven returned after 8 s, at a timeout of 10 s. The next two were excluded too.

**Cause.** Once each rank of a silent range had been probed, further probes waited for a full token bucket, which that visit had just emptied. An answer shortened the range, but its new end was never located.

**Fix.** An answer starts the range's visit anew. So does its expiry, and the probes then continue at 80 a second until the failure, so a rank that returns among lost ones is found too. That covers about 100 hosts, or 100 ranks of a few hosts.

**Test.** `ranks_that_return_before_the_timeout_are_not_excluded_with_lost_ones`.
