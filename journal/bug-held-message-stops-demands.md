# A cut-off site kept another site's message behind the envelope limit

**Found by** an independent, model-run test of [wildcards that wait for payloads](bug-wildcard-waits-for-payload.md).

**Symptom.** A wildcard receive selected a message that an outage had cut off. A healthy site's message for it, behind 300,000 unreceived ones, waited for the whole outage.

**Cause.** A receive that selected a held message of any source made no demand. A blocking probe that waited for a payload made none either.

**Fix.** The credit timer demands the message from each sender without credit of which the receive or probe selects no message. Only the timer does so, since most held messages complete sooner, and a demand passes the limit.

**Test.** `held_message_does_not_keep_another_source_behind_the_envelope_limit`.
