# The deadlock detector ended a site during its checkpoint

**Found by** an independent, model-run test of the changes to finalize. No release had the bug.

**Symptom.** After a verdict, one rank finalized. Another wrote its checkpoint in an error handler, after a `longjmp` from one, in a delete
callback, or on a second thread. The site ended with "deadlock after a failure", without the checkpoint.

**Cause.** Time between the entry and the return of an MPI call counted as waiting, and only the main thread was sampled. Reading the code
showed two more cases: a signal handler, and a second thread of the finalized rank.

**Fix.** A rank counts as blocked only in a call that runs no attribute callback and accesses no file, and only if the program has never
set an error handler of its own. `/proc` must also show that the main thread is in no signal handler, and that every other thread of the
program waits on a private futex without a timeout. A finalized rank can no longer send, so it consents by posting receives beforehand.

**Rejected.** Marking the handler where Farlink invokes it misses the errors that the native library raises. Counting every thread as
active would restore the hang for each program with OpenMP or a threaded BLAS.

**Limit.** A send, receive, wait or collective that really works for longer than `failure_timeout`, as in the callback of a reduction or a
generalized request, still looks blocked. So does a handler with `SA_NODEFER`. Child processes are not examined.

**Cost.** More deadlocks after a verdict remain hangs; `docs/mpi.md` lists them. A finalized rank without consent may warn of an unreceived
message. Each tracked call has one more load and comparison. Not timed.

**Tests.** The six `checkpoint_..._is_no_deadlock` in `crates/farlink-cli/tests/mpi`.
