# Collectives of two threads were taken for a deadlock

**Found by** an independent, model-run test of [the report of mismatched collectives](bug-mismatched-collectives-hide-a-deadlock.md), which caused it.

**Symptom.** Two threads of each rank called collectives on two duplicates of a site-local communicator, in different orders. One call outlasted `deadlock_timeout`, which failed the correct job.

**Cause.** The comparison assumed that all members enter a group's collectives in one order. With threads, that holds only for each communicator.

**Fix.** Once a second thread of a rank has entered a collective of a group, the rank's calls in that group are not compared.

**Rejected, without a trial.** Reporting the call that the thread is in: two ranks may legally be in different calls with one number. Exempting every rank with `MPI_THREAD_MULTIPLE`: mpi4py requests that level by default.

**Cost.** One byte in such a report. A real mismatch of such ranks is not reported.

**Test.** `collectives_of_two_threads_in_different_orders_are_no_deadlock`.
