# A gateway replacement never completed at a site that cannot dial

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After the documented steps, `status` stayed `DEGRADED` or `STALLED`. With one relay a site, a rank that reconnected ended the job, and the
next run did not join. If the LAN address moved, the job stopped at once, and its error came after more than ten times `failure_timeout`.

**Cause.** The [choice between two processes](bug-gateway-replacement.md) ran only at a handshake. The new relay could not dial, and the other site had
healthy connections to the old one, so there was none. The test of that fix closed those connections itself. Rare probes did reach the new relay, and
their reports renewed the heard times of ranks that no data could reach, which delayed the error.

**Fix.** The answer and the confirmation of a probe name their process. If that differs from a live process in use, its report is ignored, unless
this relay has dialed and the rule of the handshakes prefers it. Then the relay closes its connections, and the new ones reach that process. The old
relay loses its peers, and releases its ranks as before. A healthy link has almost no probes, so a relay now probes draining peers in rotation.
The exact comparison replaces a timer that ignored all of a peer's probe reports for 3 s after a refusal.

**Cost.** While a peer drains, a relay dials two probes a second to its site, or one for each 16 kB of its share of a slow link. Two messages of a
probe have about 14 more bytes. In the finder's five variants, `status` said `HEALTHY` after 1.6 to 2.6 s.

**Tests.** The deployment case `gateway_replacement_beside_an_old_relay_that_cannot_dial`, which no longer closes any connection, and
`draining_relays_are_probed_in_rotation_and_less_often_on_a_slow_link`.

A replacement without a drain needed [another fix](bug-replacement-without-drain.md).
