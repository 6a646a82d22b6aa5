# A deferred payload that fitted waited behind an older one that did not

**Found by** an independent, model-run test of the core.

**Symptom.** A rank sent 30, 60, 100 and 70 MiB to another site, the last with `MPI_Send`, and then a flag. The receiver took the 60 MiB and waited for the flag, for good.

**Cause.** A receiver requested a peer's deferred payloads in send order, and stopped at the first that did not fit `receive_buffer`.

**Fix.** The periodic retry then also requests the shortest ones that fit, as the local path does. A match still requests only the oldest, which a program usually receives next.

**Cost.** A second index of the deferred messages. A later message can take room that an older one would soon have had. Not timed.
An independent, model-run test of the fix built a program that relies on the older one being buffered, and [now waits](bug-later-payload-takes-the-room.md) (2 of 2 runs). Within a site it did before too.

**Test.** `deferred_payload_that_fits_passes_an_older_one_that_does_not`.
