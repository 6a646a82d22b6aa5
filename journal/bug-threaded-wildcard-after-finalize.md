# Under `MPI_THREAD_MULTIPLE`, a wildcard waited forever after all other ranks had finalized

**Finder.** It was a documented limit. A model-run review of the promises listed it as a hang, which mpi4py meets with its default thread level.

**Cause.** Another thread may still send to its own rank, so a wildcard receive or probe never failed at that level, also in a process with one thread.

**Fix.** It fails once the waiting thread is the only one in a call, and all others have been parked for 1 s. A single sample would not do: a thread that waits for one of Farlink's locks looks the same.

**Limit.** Two threads that both wait for wildcards keep each other waiting. `deadlock_timeout` ends that.

**Test.** `finalize::wildcard_fails_once_no_other_thread_can_send`, whose first receive still gets a late message of another thread.
