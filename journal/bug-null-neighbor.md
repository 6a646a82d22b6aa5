# `MPI_PROC_NULL` as a neighbor in a distributed graph aborted the job

**Found by** a second independent, model-run test of the MPI layer.

**Symptom.** `MPI_Dist_graph_create_adjacent` with the results of `MPI_Cart_shift` on a grid that is not periodic failed with "rank -1 is outside a
topology".

**Cause.** Farlink required a rank of the communicator, as the standard does. MPICH's family accepts the null process.

**Fix.** Such an edge keeps its block in the buffers, and carries no message.

**Cost.** None.

**Test.** `libraries::graph_has_null_neighbors`.
