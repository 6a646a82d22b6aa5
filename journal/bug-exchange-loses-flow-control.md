# After an unrelated verdict, a shift with `MPI_Sendrecv` has no flow control (open)

**Found by** an independent, model-run test of the fix for [exchanges](bug-exchange-waits-after-verdict.md), of which it is a regression.

**Symptom.** One of three sites died. On a communicator of the survivors, a rank shifted 150 fields of 8 MiB to a slower rank of its site, with the source `MPI_PROC_NULL`. Every call succeeded,
but the sender's peak memory was 898 MiB, against 34 MiB before that fix.

**Cause.** `has_verdict` stays true for the rest of the run and for every communicator, so each exchange copies its pending send at once.

**Left to try.** No fix was tried. The copy could be limited to communicators with a failed member.

**Test.** `known_issue_exchanges_after_a_verdict_are_copied_beyond_the_budgets` shows the copies, but only on a communicator with a failed member.
