# A blocking probe slept forever after a matched message had used the last credit

**Found by** an independent, model-run test of the core.

**Symptom.** A Rust rank waited in `probe_message` for a message behind the envelope limit, and never returned. It took an exact count of earlier messages with posted receives.

**Cause.** A probe demands its message only from a sender that is already without credit. Only an unmatched message made the probe run again, so it missed the end of the credit if a matched one had used it.

**Fix.** The engine reports `ProbeChanged` whenever a sender runs out of credit.

**Test.** `probe_is_woken_when_matched_messages_use_the_last_credit`.
