# Behind a forwarded port, a long link never came up

**Found by** an independent, model-run test of the job's life cycle, with `socat` and `ssh -L`.

**Symptom.** From a round trip of 150 ms, every probe had "no answer" until `join_timeout`. A job that had joined on a shorter path ended after a short cut.

**Cause.** A new probe replaced the open exchange with its peer after two of its own TCP handshakes, or 0.2 s. A forwarder completes the handshake at once, and the
answer then takes two round trips, so each exchange was replaced before its answer.

**Fix.** A handshake ends another exchange only if it has taken at least half as long as the link's quickest exchange. Otherwise, and before the first answer, exchanges
run until their deadline of 0.85 s. Using the last exchange's duration as the timeout would fail at the first contact, and after the path has become longer.

**Cost.** Up to five open probes to a peer instead of one, behind a forwarder or before the first answer.

**Test.** `probe_through_a_forwarded_port_outlives_the_next_probes`.
