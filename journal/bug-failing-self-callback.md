# A failing delete callback of `MPI_COMM_SELF` hung the job under Open MPI

**Found by** reading, during the fix of [the world's callback](bug-world-callback-runs-twice.md).

**Symptom.** One rank's callback returned an error, which Open MPI's finalize ignores. No rank returned from `MPI_Finalize`.

**Cause.** Farlink leaves the job in the callback of the oldest attribute of `MPI_COMM_SELF`, and Open MPI stops deleting at the first error.

**Fix.** Farlink intercepts `ompi_attr_delete_all`, and leaves the job there after such an error. That costs one forwarded call for each object with attributes.

**Test.** `finalize::rank_finalizes_after_a_failing_delete_callback_of_comm_self`.

**Later.** [open-mpi-private-structures.md](open-mpi-private-structures.md) changed how Farlink reaches the private structure, and what an unknown layout means.
