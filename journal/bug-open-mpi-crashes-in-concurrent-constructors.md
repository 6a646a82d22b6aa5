# Freeing an intercommunicator destroyed a communicator in use

**Found by** CI, in `requests::threads_create_local_intercommunicators::under_open_mpi`. The lost message was found while tracing that.

**Symptom.** In about 1 run of 100, a rank got SIGSEGV in `ompi_comm_get_rprocs` or below `ompi_comm_activate_nb`, where the parent communicator had no
collectives left. Without threads, a receive never completed if its duplicate of a site-local intercommunicator had been freed. That program passes natively.

**Cause.** Before 5.0.11, Open MPI holds an extra reference to an intercommunicator whose context id is below its parent's. `ompi_comm_free` drops it by looking
up the id and freeing the result, recursively, until the id is unused. That also drops the references of pending requests. And once the id is released, another
thread's constructor can reserve it, which Open MPI 4 does by storing that constructor's parent there. The last look-up then frees the parent.

The defect is the library's, but Farlink made it common: it frees two temporary communicators after each such creation, which leaves lower ids unused.

**Fix.** Farlink clears the flag of the extra reference before the native free, and then frees the handle a second time. No function exposes the flag, so
`open_mpi_fields.rs` finds it in the private structure. The versions from 3.1 to 5.0 were compared in the source, and 4.1.4, 5.0.8 and 5.0.11 were run.

**Rejected.** A lock between frees and constructors can deadlock, since both may wait for other ranks. Retrying until the id is high enough leaves communicators
that cannot be freed safely.

**Wrong guess.** That two constructors raced. One side of the race is `MPI_Comm_free`.

**Cost.** A dependence on that private structure. With an unknown layout, the free is the library's own.

**Tests.** In `requests`: `intercommunicator_free_leaves_the_communicators_of_other_threads`, which forces the order of the threads, and
`receive_completes_on_a_freed_local_intercommunicator`. Both fail without the fix under 4.1.4 and 5.0.8.

**Later.** [open-mpi-private-structures.md](open-mpi-private-structures.md) changed how Farlink reaches the private structure, and what an unknown layout means.
