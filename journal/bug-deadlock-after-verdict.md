# After a verdict, `MPI_Finalize` waited for a rank in a site-local collective

**Found by** an independent, model-run test with third-party software.

**Symptom.** Each site's first rank got its error and called `MPI_Finalize`, as an mpi4py script does after an exception. The other ranks
waited for it in a site-local broadcast, and neither site ended.

**Cause.** Finalize waits for every live rank of the site, and the native library cannot fail the broadcast.

**Fix.** After a verdict, each rank samples whether its main thread stays in one MPI call. A token that only such ranks pass on travels
around the site, past the ranks that have finalized. If it returns, the site ends.

**Rejected.** A timeout on finalize after a verdict would kill ranks that still write a checkpoint. So would a rule that looks at one rank:
it may wait for another that computes.

**Limit.** A rank that polls, or that waits in a function that Farlink does not intercept, counts as active, so its site waits as it would
natively. [A later fix](bug-checkpoint-taken-for-deadlock.md) requires more evidence.

**Cost.** Two stores and a call of `pthread_self` in each MPI call, and no tail call into the native library. Not timed.

**Tests.** `site_ends_when_it_waits_for_a_rank_that_has_finalized_after_a_verdict` and, against a false verdict,
`rank_that_computes_after_a_verdict_outlives_the_finalize_of_another` in `crates/farlink-cli/tests/mpi`.
