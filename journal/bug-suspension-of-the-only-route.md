# A rank suspended its only route to the other site

**Found by** an independent, model-run test of [the suspension of bulk connections](bug-search-among-stalled-gateways.md), which had caused it.

**Symptom.** One of a site's two gateways had lost its wide-area interface. The other's LAN dropped packets above 900 bytes for a little less than twice a `failure_timeout` of 6 or 7 s.
In 7 of 14 runs, a rank was "unreachable" about 8 s after the repair.

**Cause.** A rank suspended a stalling bulk connection whenever another relay served any rank, even only those of its own site. The suspension of 8 s exceeds the stall watchdog's margin of 6 s.

**Fix.** `has_alternative_routes` requires that the other usable relays together reach every rank of another site that this relay reaches. Each timer checks that again.
In seven runs of the finder's script, every job finished, and its longest wait was 15.2 s, for stalls of 12 to 13.8 s. Beside them, without the fix, one of seven failed, and five waited for about 20 s or more.

**Limit.** A [summarized status](../docs/scale.md) can list too many ranks, so a relay that reaches most ranks of a large site can seem to reach all (from the code, not seen).

**Test.** `bulk_connection_is_suspended_only_if_other_relays_reach_its_remote_ranks`. It drives a rank's connections alone, because a scenario's `lan_mtu` always passes small segments.
