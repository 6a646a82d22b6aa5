# A failed collective in place overwrote a part of its operand

**Found by** a model-run review of the project's own records.

**Symptom.** Under `MPI_ERRORS_RETURN`, a rank died during a long `MPI_Allreduce`, `MPI_Reduce` or `MPI_Alltoall` with `MPI_IN_PLACE`. The survivors got an error, and their buffer held
a mixture of operand and result. A model that then writes its checkpoint, as the manual suggests, saves that mixture.

**Cause.** A long output is [written piece by piece](long-collectives.md), and in place the output is the only copy of the operand. The MPI standard permits that after an error.

**Fix.** If the communicator's error handler can return, a call in place keeps the pieces of its result, and writes them once it is complete, as short calls do. Under the default handler the site ends anyway.
A copy of the operand, restored after a failure, would need as much memory, and a second mechanism.

**Cost.** With such a handler, which mpi4py sets, a rank holds the result once more during the call. An allreduce of 64 MiB between two ranks at 2 Gbps and 45 ms had a median of 0.48 s with either handler, in
seven alternating calls each of an optimized debug build on a busy machine.

**Limit.** A handler that the program sets after the start of a non-blocking call does not protect that call. An output that is no operand can still be written in part.

**Tests.** `failed_collective_in_place_keeps_its_operand` failed for all three functions without the fix. `long_collectives_give_their_results_if_errors_return` checks the results.
