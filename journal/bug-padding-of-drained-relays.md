# `check` exceeds `max_rate` beside drained relays (open)

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** With a `max_rate` of 20 Mbps, the gateways sent up to 50.1 Mbps over 2 s with 3 of 4 relays drained, and up to 21.2 Mbps with none. The rate was exceeded in 6 of 7 runs with drained relays.

**Cause.** Read from the code: a drained relay sends padding too, while its siblings have divided the whole rate among themselves.

**Open.** No fix was tried.

**Test.** `known_issue_padding_of_drained_relays_exceeds_max_rate`, in virtual time.
