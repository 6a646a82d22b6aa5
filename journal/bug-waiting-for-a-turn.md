# Ranks that waited in turn for a slow link were declared unreachable

**Found by** an independent, model-run test of the data path.

**Symptom.** 100 + 100 ranks on 1 Mbps, with a `failure_timeout` of 3 s, ended with "unreachable" after 12.6 s, although the link carried payload.

**Cause.** A backlog without a grant counted as stalled unless another pair of the same rank progressed. The relay's rotation over 100 ranks took longer than the stall timeout.

**Fix.** Heartbeats carry the age of each rank's last receipt, by site and lane, and statuses return the least. A pair that has a route and waits
for a grant or for its control window progresses with its site. Beside such progress, a pair with lost frames is stalled only after three timeouts
that no overflow of its own relays explains.

The relay's own count of delivered bytes was rejected as evidence: it also grows while a relay corrupts every frame.

**Cost.** A few bytes in heartbeats and statuses. If only one pair is stalled while the others keep a slow link busy, its error waits for its turns.

**Tests.** `ranks_that_wait_in_turn_for_a_slow_link_are_not_stalled`, `pair_is_stalled_beside_progress_only_after_timeouts_that_no_overflow_explains`.
`stall_of_all_pairs_is_an_error_in_time` checks that a real stall still fails.
