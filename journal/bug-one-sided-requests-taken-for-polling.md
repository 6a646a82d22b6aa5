# A rank that polled for one-sided requests counted as waiting

**Found by** an independent, model-run test of the MPI clients, in 3 of 3 runs.

**Symptom.** After a declared failure, ranks moved data with `MPI_Rget` or `MPI_Rput` and `MPI_Test` in one `MPI_Win_lock_all` epoch. The site was killed as deadlocked after `checkpoint_timeout`, without its checkpoint.

**Cause.** An [earlier fix](bug-file-writes-taken-for-polling.md) assumed that a flush or an unlock follows each access. A request needs neither, so the library saw only the polls.

**Fix.** `MPI_Rput`, `MPI_Rget`, `MPI_Raccumulate` and `MPI_Rget_accumulate` count as progress.

**Cost.** Those calls pass through the library; the time was not measured. A loop that reads a remote flag with them has no limit, like one with `MPI_Win_flush`.

**Test.** `rank_that_polls_for_one_sided_requests_keeps_its_site`.
