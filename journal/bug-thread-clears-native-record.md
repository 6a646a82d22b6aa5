# A probe of another thread made `MPI_Iprobe` miss an overtaken message

**Found by** an independent, model-run test of [the previous fix](bug-native-message-overtakes.md).

**Symptom.** Under `MPI_THREAD_MULTIPLE`, about 1% of the probes after a native receive missed an earlier message of that sender, while a second thread polled.

**Cause.** One flag of the process records a native call before it begins. The second thread's probe cleared it during the call, so the first thread's probe did not read the local input.

**Fix.** At that thread level, each non-blocking probe and cancellation reads it.

**Cost.** Those calls take one more pass, as they already did while a request existed.

**Test.** `probe_of_another_thread_does_not_hide_a_message_that_a_native_one_has_overtaken`, which missed 17 of 2,000 messages without the fix.
