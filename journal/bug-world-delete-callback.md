# A delete callback of the world could not communicate under Open MPI 4

**Found by** an independent, model-run test of the MPI layer's fixes.

**Symptom.** A message or a collective on a spanning communicator failed with "has begun to finalize", also within the site.

**Cause.** Farlink leaves the job in a callback of `MPI_COMM_SELF`, and Open MPI 4 deletes the world's attributes later.

**Fix.** Farlink deletes them first, with the function that Open MPI's finalize uses. It learns their table from `ompi_attr_set_c`.

**Rejected.** Leaving in a callback of the world is too late: `MPI_Finalized` is true by then, and a build that checks parameters aborts in any call.
`MPI_Comm_delete_attr` needs the keys, which Fortran sets without the C function, and makes a callback's error fatal.

**Cost.** `MPI_Finalized` is false in such a callback, as under MPICH. The tests that disturb the native finalize now set their attribute
from another callback, and check that `MPI_Finalized` is true in theirs.

**Test.** `delete_callback_of_the_world_communicates_across_sites` in `crates/farlink-cli/tests/mpi`.

**Later.** [open-mpi-private-structures.md](open-mpi-private-structures.md) changed how Farlink reaches the private structure, and what an unknown layout means.
