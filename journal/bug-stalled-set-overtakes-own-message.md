# A `RequestSet` failed a wildcard before one that had matched

**Found by** a test that failed once under load. The cause was read from the code.

**Symptom.** `wait_any` returned `PeerFinalized` for one receive, although the rank's own message had matched an earlier one.

**Cause.** A rank's first message to itself waits for a connection, so its envelope could arrive after the set had drained its input.

**Fix.** The set drains and fails only while a receive is stalled, which none is while such an envelope is in transit.

**Cost.** One more lock for each such error.

**Test.** `own_message_completes_before_the_next_stalled_wildcard_fails` in `crates/farlink/tests/api`, which showed it only by chance.
