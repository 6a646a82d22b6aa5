# `MPI_Finalize` cancelled a receive whose request was freed

**Found by** an independent, model-run test with third-party software.

**Symptom.** After `MPI_Irecv`, `MPI_Request_free` and `MPI_Finalize`, a later `MPI_Send` succeeded and the buffer stayed empty. `MPI_Ssend`
aborted the job.

**Cause.** Finalize cancelled every unmatched receive, and the local path refused a send to a rank that had begun to finalize.

**Fix.** In `MPI_Finalize`, posted receives still match on both paths, and only messages without one are rejected. A site-local send to a
finalizing rank waits for the match or the rejection. Once every rank has settled, no message can come, and the freed requests are ended.

**Rejected.** Waiting for the freed receives before finalize begins: two ranks whose receives from each other never match would deadlock,
and natively they finish.

**Cost.** A site-local send to a finalizing rank fails after a local round trip, and not at once.

**Test.** `freed_receives_get_their_messages` in `crates/farlink-cli/tests/mpi`.
