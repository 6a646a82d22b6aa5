# An MPI call from a callback crashed under MPICH

**Found by** an independent, model-run test of the MPI layer.

**Symptom.** A single-threaded program failed an assertion of MPICH when its error handler or a generalized request's cancel function
called MPI.

**Cause.** Farlink initialized MPICH with `MPI_THREAD_MULTIPLE`, for the thread that matched wildcards. That level's lock is not recursive.

**Fix.** The thread is gone, as in [bug-wildcard-data-loss.md](bug-wildcard-data-loss.md), so `MPI_Init` and `MPI_Init_thread` are forwarded
unchanged. It has no cost of its own.

**Test.** `site_messages::callbacks_may_call_mpi`.
