# Short cuts beside paused relays added up to a payload stall

**Found by** an independent, model-run test of the core.

**Symptom.** With one relay of each site paused, cuts of 2 s that were 0.9 s apart ended a job with "passed small packets but no full-size packet". `failure_timeout` was 3 s.

**Cause.** A paused relay's kernel completes a handshake, and so took the one full-size probe that fits a gap. Each cut added 0.5 s to the stall.

**Fix.** A full-size probe goes to a relay that has answered within 1.2 s of the link's heard time.

**Wrong guess.** At first the rotation only gave the other relays small probes instead. With three of four relays paused, its turn reached the live one once in a gap, and the job still failed. It now skips to that relay.

**Test.** `short_cuts_beside_paused_relays_do_not_add_up_to_a_payload_stall`.
