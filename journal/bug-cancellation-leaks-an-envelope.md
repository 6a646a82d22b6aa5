# Each cancellation of a long send kept an envelope at its receiver

**Found by** an independent, model-run code review.

**Symptom.** After 5,000 calls of `MPI_Cancel` with a `receive_buffer` of 1 MiB, the rate of short messages between the two ranks fell from 85,000 to 37 a second.

**Cause.** A cancellation is [an empty message](lost-messages.md) that only finalize read. Such messages filled the envelope limit, although the cancelled messages had been received.

**Fix.** Both paths consume it on arrival, and mark the cancelled message if that is still there. A finalizing rank may have rejected that message already, so it keeps the cancellation as before.

**Test.** `cancelled_sends_leave_no_envelope_and_no_copy`.
