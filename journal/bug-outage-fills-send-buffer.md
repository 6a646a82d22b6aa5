# Copies for another site make a site-local send wait during an outage (open)

**Found by** a model-run review, and reproduced with real relays and ranks as threads of one process.

**Symptom.** With all relays dead, a rank sent 4 MiB to the other site, which filled `send_buffer`. Its next blocking send, of 3 MiB to a rank of its site with a
`receive_buffer` of 2 MiB, waited for its receive. With the relays running, it returned before. Sends that fit `receive_buffer` return, and all messages arrive.

**Cause.** Both paths charge one `send_buffer`, and a copy for another site stays until it is acknowledged.

**Why it is open.** Three promises exclude each other here: a blocking send that fits `send_buffer` returns at once, all copies of a rank stay within `send_buffer`, and
local traffic does not depend on the wide area. A part reserved for the site would break the first, and a second budget the second.

**What failed.** Commit de419731 gave site-local copies a second `send_buffer`, only while a message waited for a peer or a link that had been silent for 2.4 s, or had timed out twice.
The send then returned. But two Rust cases of the audit, which checks the bound on copies under faults, failed: in one, a rank held 1,358,832 bytes. Keeping the change would have taken a weaker bound and a weaker check, so it was undone.

**Tests.** `known_issue_copies_for_another_site_make_a_local_send_wait_during_an_outage` and
`local_send_that_fits_receive_buffer_returns_while_an_outage_fills_send_buffer`.
