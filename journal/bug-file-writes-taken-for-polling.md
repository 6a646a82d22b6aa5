# A rank that wrote a file between its polls counted as waiting

**Found by** an independent, model-run test of [the limit for a polling site](bug-waiting-site-has-no-limit.md), which caused it.

**Symptom.** After a declared failure, ranks alternated `MPI_File_write_at`, or `MPI_Put` under a lock, with `MPI_Iprobe`. The site was killed after `checkpoint_timeout`, although no rank had given up.

**Cause.** The library did not export those functions, so it saw only the polls.

**Fix.** Each blocking read or write of a file, and each unlock or flush of a window, counts as progress. `MPI_Put` and `MPI_Get` stay native, since one of those calls must follow; [their forms with a request](bug-one-sided-requests-taken-for-polling.md) do not.

**Cost.** Those calls pass through the library; the time was not measured. Each thread's table of totals has 448 entries instead of 384. A loop that reads a remote flag with `MPI_Win_flush` has no limit, with or without polls.

**Test.** `rank_that_accesses_a_file_or_a_window_between_its_polls_keeps_its_site`.
