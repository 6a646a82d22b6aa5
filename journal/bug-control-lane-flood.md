# Small messages between many pairs flooded links and relays

**Found by** two independent, model-run tests: of the data path, and at full size.

**Symptom.** No fault was needed.
- One message of 64 bytes between all pairs of 480 + 480 ranks took relays to 0.4–5.8 GiB, and was incomplete in 4 of 7 runs.
- 1,024 pairs on 20 Mbps resent 7 to 13 times their bytes, and the job ended with "unreachable".
- 2,304 pairs on 100 Mbps took a relay to 588 MiB, with a `relay_memory` of 256 MiB.

**Cause.** Only a pair had a window, so the load grew with the number of pairs. After two timeouts each pair resent three times a second, through
every relay. A relay limited its queue only while its pacer was ahead, and counted wire bytes, which are a fifth of a short frame's memory.
The simulator missed it: its generated jobs have at most seven ranks a site, and it did not count control frames as memory.

**Fix.** [scale.md](../docs/scale.md#small-messages-between-many-pairs) has the limits.
- The pairs of a rank take turns in one `ControlWindow` for each site. Resends share a rate limit instead, so a silent peer holds no part of it.
- While pairs wait, their timeouts follow the mean delay of all receipts. A pair with one frame has no measurement of its own.
- A relay always limits its control queues, charges their memory to `relay_memory`, and reports it in `held_bytes`. Control sockets limit their unsent bytes.
- A change of routes, and each timeout, visited every pair with output. They now visit those with a frame in flight.

Grants for the control lane were rejected. They would add a LAN round trip to each small message, and would not cover the other site's relays and ranks.

**Wrong guesses.**
- A window that doubled in each round trip overflowed the relays' queues before any receipt was late: 75,904 drops for 200 + 200 simulated ranks on 10 Gbps.
  With growth by half, and no copies on a backlogged connection, there were none.
- The window cut a flood into frames of under 16 envelopes, which were all copied. Copies now depend on the envelopes that wait.
- A relay measured its link again after an overflow, which windows prevent. Doing so whenever the lane was saturated gave half of the link to padding; it now happens every 30 s.

**Result.** Real processes of the development build, 480 + 480 Open MPI ranks on 20 cores that compilers also used. Every message was verified.

| Program | All pairs (s) | Peak relay memory (MiB) |
| --- | --- | --- |
| The first case, whose finished ranks spin in a reduction | 41, 88 | 121, 97 |
| Finished ranks sleep; three exchanges in one run | 21, 19, 20 | 103 |

The processors were the limit. A third run of the first case spent most of its 150 s in the startup, and was ended. The built-in workload with all
pairs had delivered 56% after 56 s, with relays at 27 MiB; its profile was flat, and it was not run to its end. The 2,304 pairs took relays to 23 MiB.

**Cost.** A burst to hundreds of peers takes several round trips. Simulated, one message between all pairs of 120 + 120 ranks on an unmeasured
50 Mbps link takes 4.8 s instead of 0.85 s.

**Tests.** `flood_of_small_messages_does_not_fill_a_slow_link_with_resends`, `one_message_between_all_pairs_of_hundreds_of_ranks_needs_few_resends`,
`all_pairs_recover_from_a_lost_relay_and_a_cut_without_a_flood_of_resends`, `queue_that_is_not_flushed_stays_within_its_budget_and_its_wait`.
`flood_toward_a_paused_rank_does_not_delay_another_pair` and `paused_node_of_128_ranks_does_not_block_the_other_pairs` guard against blocking by the window.
