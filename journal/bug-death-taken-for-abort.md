# A rank's death ended the campaign as an abort

**Found by** three independent, model-run tests.

**Symptom.** After SIGKILL for one rank, `launch` reported "aborted the job" and did not restart: in 53 of 64 runs of a model that calls `MPI_Abort` after an error, and with
default handlers when the native library noticed the death first, as MPICH 5 does in `process_vm_readv` and Open MPI with UCX. The other site then lost its checkpoint too.

**Cause.** A call fails before the death is declared. An abort implies every other failure, so a run log that has it first never gets the death.

**Fix.** After a native error of the classes `OTHER`, `INTERN`, `UNKNOWN` or `IN_STATUS`, a rank waits 1.7 s for a declared failure, and then ends only its site. Under `launch`, so does
the abort of a program with an error handler. If none arrives there, as for a dead node, the rank revokes the job first. Run logs travel whole, so no relay has that abort first.

**Rejected.** A flag in the abort's cause would have changed the wire format and the histories for what one more entry already says.

**Cost.** Those aborts take 1.7 s longer. A program's own error of those classes is repeated up to `--max-repeated-failures` times.

**Tests.** `abort_after_a_death_starts_another_attempt` and `transport_error_of_the_native_library_starts_another_attempt`.
