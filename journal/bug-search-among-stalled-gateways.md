# Pairs did not find the only gateways that passed payload

**Found by** an independent, model-run test of the core.

**Symptom.** Three of four gateways at each site dropped LAN packets above 900 bytes. Fields waited for up to 23 s, and a rank was then "unreachable", with a `failure_timeout` of 4 or 10 s.

**Cause.** A rank replaced a stalled bulk connection at once, and the new one looked healthy, so its relay announced the route again. Each pair searched the 16 routes by timeouts, anew after each acknowledgment.

**Fix.** If a bulk connection stalls twice within 16 s, the rank does not replace it for 8 s, or `failure_timeout` + 3 s if that is less, while [other relays have its routes](bug-suspension-of-the-only-route.md). A relay announces only ranks with both
connections, so the senders of both sites avoid it. On real processes the longest wait fell to under 6 s, and the job finished, in one run with each timeout.

**Rejected.** Keeping a pair's last working route. A sender chooses only its own site's relay, and every pair would still search once.

**Cost.** After a repair, a relay's LAN can stay unused for 8 s more.

**Test.** `pairs_find_the_only_gateways_whose_lans_pass_payload`.
