# A receiver that computed was declared unreachable

**Found by** an independent, model-run test of the data path.

**Symptom.** A rank posted 400 kB every 20 ms to one that computed with a full `receive_buffer`. Both sites ended with "unreachable".

**Cause.** Only a receipt that changed a message reset the stall watchdog. The envelope's receipt deferred each message first, so those of its
chunks changed nothing, and some chunk was always in flight.

**Fix.** Every receipt resets the watchdog of its frame's lane. That cannot hide a stall, because acknowledged data is never sent again.

**Cost.** None.

**Test.** `stream_of_deferred_messages_is_no_stall`. Its first version passed without the fix, because the envelope limit ended the stream just before the verdict.
