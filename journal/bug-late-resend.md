# Small messages waited for minutes after the link had healed

**Found by** an independent, model-run test at full size.

**Symptom.** After a link had flapped, messages of 64 bytes arrived up to 225 s after it had healed. One held an exchange for 83 s.

**Cause.** A slow link keeps its routes for 2 s of an outage, but writes nothing. The relay's control queue then had no limit, and the relay reported
its length, divided by about 1 kB/s, as the round trip. Ranks set their timers by that, and the frames were lost. A restored route advanced only timers that had expired before.

**Fix.**
- The queue holds 0.8 s of the link in every state.
- No control frame waits longer than one that leaves now, by the newest report. A restored route does the same for bulk frames.
- A pair's earlier delays count only up to four times the reported round trip plus 0.8 s, as they did for bulk frames.

**Result.** In one real run of the first case, the last message arrived 11 s after the last cut, and 9 s after the last send. That time was not traced.

**Cost.** None measured.

**Test.** `small_messages_arrive_soon_after_a_cut_of_a_slow_link_has_healed`, which took 52 s of simulated time. A cut at another moment does not show
the bug: it must begin within the 0.3 s in which the link is slow.
