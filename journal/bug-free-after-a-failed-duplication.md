# Freeing a communicator of a failed `MPI_Comm_idup` crashed

**Found by** an independent, model-run test of the clients.

**Symptom.** After a verdict, each rank got an error from the wait for its `MPI_Comm_idup`, freed the parent, and crashed in a site-local barrier (6 of 6 runs under Open MPI 4 and 5, 0 of 6 under MPICH).
The test for the fix showed that freeing the unfinished duplicate crashed under MPICH.

**Cause.** After an error of its agreement, the operation completed without its native duplication, and released its reference to the parent. The native operation then used the freed communicator.

**Fix.** If the native part is still pending at that error, both handles stay retained until an `MPI_Comm_free` finds it complete. Before that, the call only clears the program's variable. Waiting for the native part would hang if a member omits the call.

**What failed.** The first fix retained them for good. An independent, model-run test showed that the parent's delete callback then ran at only some ranks, or at none,
which lost or hung a checkpoint in 21 of 21 runs. `parent_of_a_failed_duplication_runs_its_delete_callback` shows that.

**Cost.** A rank that frees the parent while the native part is pending runs its delete callbacks late or never, where it used to crash.

**Test.** `communicators_of_a_failed_duplication_may_be_freed`, which failed without the fix under Open MPI 4 and MPICH 4.0.
