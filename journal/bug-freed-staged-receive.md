# A freed receive into GPU memory kept its old value

**Found by** an independent, model-run test of the change that moved site-local MPI messages to the local path.

**Symptom.** A rank freed the request of a site-local receive into unreadable memory, and waited for a later receive of the same
channel. The first buffer was then unchanged.

**Cause.** Such a receive is staged in host memory, and only a poll copies it. `MPI_Wait` and `MPI_Test` returned a ready request without
polling the background requests. The other waits polled them before their own request, so both messages could arrive in between.
Receives that a big-endian rank converts use the same mechanism.

**Fix.** Every wait and test polls the background requests after it has observed its completion.

**Cost.** One more atomic load for each completion, or one more pass over the background requests if there are any. Not timed.

**Open.** By reading, not reproduced: under `MPI_THREAD_MULTIPLE`, another thread may be polling the freed request at that moment. Its copy
then follows the return. A lock around the polls was rejected, because they call the program's reduction operations.

**Test.** `freed_device_receive_precedes_a_later_one`.
