# `check` exceeds `max_rate` beside drained relays

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** With a `max_rate` of 20 Mbps, the gateways sent up to 50.1 Mbps over 2 s with 3 of 4 relays drained, and up to 21.2 Mbps with none. The rate was exceeded in 6 of 7 runs with drained relays.

**Cause.** Read from the code: a drained relay sends padding too, while its siblings have divided the whole rate among themselves.

**Fix.** A draining relay sends no requested padding while a connected sibling serves that link. If all of a site's relays drain, they share the rate as before, so `check` still measures it.

**Test.** `padding_stays_within_max_rate_whichever_relays_are_drained`, in virtual time. With one of four relays drained, the sum had been 1.16 times `max_rate`.
