# `exec` told a Rust program that it had entered `MPI_Init`

**Found by** a model-run test of the operator's tools.

**Symptom.** A Rust rank whose join failed before it connected got the advice "It had entered the site's own MPI_Init".

**Cause.** Both front ends write the same join marker.

**Fix.** The advice names the calls of both.

**Not changed then; [now it is](launch-outcome.md).** `exec` exits 0 if its rank exits 0 without finalize. That is a death, which every other rank and `status` report
(`exit_with_status_0_and_without_finalize_fails_the_run`). A status of 1 was rejected without building: the program's status is documented, and a launcher that ends a
step at its first failure would kill the ranks that still write their checkpoints after a signal or a revoke.

**Test.** `advice_fits_a_rust_program_that_ends_before_it_connects`.
