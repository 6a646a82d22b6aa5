# A repeated demand let any number of envelopes pass the limit

**Found by** an independent, model-run test of [the previous fix](bug-slow-probes-at-envelope-limit.md).

**Symptom.** A rank that waited for two fields behind the envelope limit got all 1,200,000 envelopes before a third, and grew by 230 MiB.

**Cause.** The receiver repeated its demand after the first field, while the second was in flight. The sender remembered only the message that it had served, so it served the next one beyond its credit.

**Fix.** The sender remembers, for each selector, the last message that a demand has admitted. It ignores a demand that the receiver made before that message arrived.

**Test.** `demand_admits_nothing_while_a_message_that_it_selects_is_in_flight`.
