# A late delete callback saw one site

**Found by** an independent, model-run test of the MPI layer.

**Symptom.** Under MPICH's family, a delete callback of a freed duplicate of the world got its site's rank, size and allreduce, without an error.

**Cause.** A native request keeps its communicator alive, and the library runs the callback when the last one ends. Farlink had unregistered
the handle when `MPI_Comm_free` returned.

**Fix.** No native request outlives the free of a spanning communicator.
- Site-local messages have Farlink's requests, as in [bug-wildcard-data-loss.md](bug-wildcard-data-loss.md).
- So do persistent requests with `MPI_PROC_NULL`.
- `MPI_Comm_idup` does need a native request, so Farlink defers its parent's free until it has ended.

An attribute of Farlink's own, whose deletion would unregister the handle, was rejected: it must be deleted last, but a duplicate has its
copied attributes first. The deferral was first limited to MPICH. The test then showed that Open MPI 4 crashes if the parent is freed early.

**Cost.** A persistent request with `MPI_PROC_NULL` is completed by Farlink instead of natively; not timed.

**Test.** `site_messages::delete_callback_sees_every_site`.
