# Copies for another site made a site-local send wait during an outage

**Found by** a model-run review, and reproduced with real relays and ranks as threads of one process.

**Symptom.** With all relays dead, a rank sent 4 MiB to the other site, which filled `send_buffer`. Its next blocking send, of 3 MiB to a rank of its site with a
`receive_buffer` of 2 MiB, waited for its receive. With the relays running, it returned before.

**Cause.** Both paths charge one `send_buffer`, and a copy for another site stays until it is acknowledged.

**Fix.** Three promises exclude each other here: a blocking send that fits `send_buffer` returns at once, all copies of a rank stay within `send_buffer`, and
local traffic does not depend on the wide area. The last one wins. While a message waits for a peer or a link that has been silent for 2.4 s, or whose payload has timed out twice,
a site-local copy counts only against the other site-local ones.

A part reserved for the site would break the first promise at all times, and a permanent second budget the second.

**Cost.** In an outage, a rank's copies can reach twice `send_buffer`. The send waits until the outage is detected.

**Test.** `local_send_that_fits_send_buffer_returns_while_an_outage_keeps_copies_for_another_site`. `both_paths_share_one_send_buffer` still holds without an outage.
