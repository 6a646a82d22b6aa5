# A freed buffered send is copied beyond its bound (open)

**Found by** the developers, as the cost of [a fix for wrong data](bug-freed-buffered-send.md).

**Symptom.** With a `send_buffer` of 1 MiB and an attached buffer of 1 KiB, a rank posts 16 `MPI_Ibsend` of 8 MiB. Freeing their requests raises its peak memory by over 64 MiB.

**Cause.** `MPI_Request_free` may not wait, and the program may reuse its data after a detach, so the call copies the whole message without a charge.

**Open.** No fix was tried. MPI makes such a send an error, but [Farlink's manual](../docs/mpi.md) lets it wait like a standard one.
A detach that waited for copies [deadlocked a correct program](bug-buffer-flush-ignores-copies.md).

**Test.** `known_issue_freed_buffered_sends_are_copied_beyond_the_budgets`.
