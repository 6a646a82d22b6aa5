# A user reduction on `MPI_BOTTOM` allocated the distance between its variables

**Found by** an independent, model-run test of the clients.

**Symptom.** With a static and a heap variable in one datatype, 26 of 90 runs ended with `cannot allocate` for 46 TB. None failed natively.

**Cause.** The user function needs each operand in the datatype's layout, so Farlink allocated the whole span twice, which Linux refuses beyond the machine's memory.
That test's report infers that the heap block came from the arena of one of Farlink's threads.

**Fix.** An operand of 1 GiB or more is mapped with `MAP_NORESERVE`, and takes only the pages that are touched.

**Limit.** Both spans need free addresses, so a distance of tens of terabytes can still fail, as can a limit on the address space or strict overcommit.
An independent, model-run test of the fix found that the first case, linked with `-no-pie`, still fails in 7 of 50 runs, and in none natively.
`known_issue_user_reduction_over_the_whole_address_space_ends_the_job` shows that with a mapped variable, so that it does not depend on `malloc`.

**Test.** `libraries::user_reduction_may_span_more_addresses_than_memory`, with a span of 8 TiB.
