# A long message that nobody receives fails the run

**Problem.** A rank sent 8 MB that its peer never asked for. The send and both finalizes succeeded, both sites exited 0, and `status` said `HEALTHY`; only the receiver printed a warning.
Open MPI and MPICH block in that send. So two models that disagree on their coupling steps looked like a good run. The manual called this "as natively", which holds only for short messages.

**Rule.** A message above 64 KiB that is unreceived at finalize is a verdict on the whole job, unless its send was buffered or cancelled. Any other is a warning, and a count in the totals.

## Who decides

| Option | Result |
| --- | --- |
| Complete a long send only when it has matched | Not built: each field would cost a round trip, and a cut would block the sender |
| A job file key that permits such messages | Rejected: a program that needs it hangs natively |
| The sender decides, at the rejection | Not built. It knows of buffering and cancellation, but may have settled by then. Its verdict and the receiver's settlement take different routes, so a third rank could succeed |
| The receiver decides at once | Not built. The standard permits a cancellation after the receiver has called finalize |
| **The receiver decides once every rank is closed** | Built. It has not settled yet, so no rank can succeed without the verdict |

The verdict separates all ranks, so it implies that of every other receiver. With one between the two ranks, a step that all 15,000 ranks omit would make as many verdicts. The error therefore names one message, and each receiver's warning has its count.

## What the receiver must know

A buffered send has a flag in its envelope. That costs nothing on the local path, and one byte for each run of like envelopes in the wide area.

A cancellation comes after the envelope, and Farlink never withdraws a message. So `MPI_Cancel` of a long send posts an empty message in a reserved context, whose tag is the sequence number of the first.
As a message it is ordered, resent, and has arrived before its sender is closed, on both paths and without new protocol. It stays among the unmatched envelopes until finalize, which costs 512 bytes of the envelope limit for each cancellation.
That is why buffered sends, of which a run can have millions, do not use it.

A first design named only the communicator and the tag. A cancelled message that was received after all would then have excused a later one that was lost.
The request keeps the sequence number apart from its operation, because an `MPI_Testall` that returns false may already have ended the operation.

Rust ranks follow the same rule. Their finalize already returned an error for any unreceived message, but only at the two ranks concerned.

**Tests.** `unreceived::*` in the MPI tests, `long_unreceived_message_fails_finalize_at_every_rank`, and `only_a_long_message_that_is_neither_buffered_nor_cancelled_is_lost`.
