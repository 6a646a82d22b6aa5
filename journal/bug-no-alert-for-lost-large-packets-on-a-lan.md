# No alert fires while a LAN loses large packets (open)

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** For 60 s without progress at `T` = 60 s, no gauge of a critical rule reached its threshold (5 of 5 runs for a site, 3 of 3 for one node). With the same loss on the link, one did.

**Cause.** `payload_wait` is the minimum of the ranks' reported wait and the link's. The link has none if payload never reaches it, or crosses it.

**Open.** No fix was tried.

**Test.** `known_issue_payload_wait_misses_a_lan_that_loses_large_packets`.
