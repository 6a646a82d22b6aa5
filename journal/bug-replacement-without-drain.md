# A gateway replacement without a drain ended a job

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** At a site that cannot dial, a host name moved to a new relay, one rank reconnected, and the job failed after `failure_timeout`. The
reversal of a replacement stalled too.

**Cause.** Ranks that reconnect follow the name. The others stayed at the old relay, and the other site uses only one of the two processes. Only
a drain made it look for the new one, and made the old one release its ranks.

**Fix** (`farlink-relay/src/host_name.rs`). A relay looks up its `lan_address` once a second, and drains while the name lacks every address that has
been local. A drained relay is still the last resort.

That alone did not fix the reversal, whose rank had [each connection at another process](bug-lanes-at-two-relay-processes.md).
Without `--resume`, both processes then drained, and the other site kept the newer. It now prefers the one that answered its last dial, if that has ranks.

**Two regressions**, found by an independent, model-run test of these fixes.

- An absent successor could end the job. In a cut, a drained relay releases its ranks, which then dialed only the new address,
  where nothing ran. The resolver now keeps the former address as a fallback: `former_address_of_a_moved_name_is_the_fallback_until_the_new_one_works`.
- The dial first decided without the condition of ranks. With a stale `wan_address`, a drain of the new relay then moved the peers to an empty process:
  `address_decides_only_for_a_process_that_has_ranks`. A relay's hello has one more byte.

**Rejected.**

- Releasing the ranks as soon as the name moves: they could not return if no new relay runs yet.
- Comparing with the first answer: a relay with `lan_listen` that starts before the name moves to it would drain.
- Preferring an idle process to a draining one, which would complete a reversal without any reconnection: a sensor alarm at the new gateway would
  then move the peers to an old relay without ranks.

**Cost.** One thread, and one lookup a second, in a relay with a host name.

**Tests.** The deployment cases `gateway_replacement_without_a_drain_at_a_site_that_cannot_dial`, `gateway_replacement_is_undone` and
`gateway_replacement_is_undone_without_a_resume`.

A gateway that has its name in its own `/etc/hosts`, and a peer that cannot dial, needed [two more fixes](bug-replaced-relay-keeps-its-ranks.md).
