# A failed scope waited for a whole outage

**Found by** an independent, model-run test of the core.

**Symptom.** The body of `open_scope` returned an error during a cut of 10 s, while one of its receives had matched. The call returned after 12.6 s, so the program reached neither `revoke_job` nor its checkpoint.

**Cause.** A matched receive cannot be cancelled, and its buffer was borrowed, so the scope waited for the payload. Only sends could let go of their slice.

**Fix.** A scoped receive reaches its slice through a lock. A failed scope removes the slice, and the rest of the message is discarded. Unmatched and dropped receives had [another cause](bug-wildcard-waits-for-overtaken-messages.md).

**Cost.** One more allocation for each scoped receive. After a failed scope, the buffer of a matched receive may hold only a part of its message.

**Tests.** `failed_scope_does_not_wait_for_the_payload_of_a_matched_receive` and `matched_receive_of_a_failed_scope_writes_nothing_later`.
