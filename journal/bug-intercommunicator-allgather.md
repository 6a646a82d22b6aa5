# `MPI_Allgather` on a large intercommunicator panicked

**Found by** an independent, model-run test at full size.

**Symptom.** Four ranks gathered 2 MiB from each of 700, and aborted with `one collective call has 4096 messages for rank 0`.

**Cause.** Each remote member is a broadcast of up to 8 pieces, and a tag has 12 bits for a call's messages between two ranks.

**Fix.** Such a call takes as many consecutive call indexes as 8 pieces for each member of the larger group need. Both groups know that number.
Fewer pieces would only have moved the limit to 4,096 members.

**Cost.** None.

**Test.** `all_gather_of_an_intercommunicator_has_tags_for_thousands_of_members` in `farlink-collective`.
