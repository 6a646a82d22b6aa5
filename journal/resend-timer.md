# The resend timer

**Problem.** A short timer recovers quickly from a lost relay, but on a busy machine it fires for receipts that are
merely late. Without any fault, 480 + 480 ranks resent 0.3–0.5% of their bytes, all of them duplicates, and a drain
could not promise that it resends nothing.

| Option | Result |
| --- | --- |
| 1.5 × the relay's expected delay + 120 ms, always | 108–184 MB of 36 GB resent without a fault |
| The same plus 800 ms, until a relay reports a drop or another relay's silence, or a connection closes | 0 bytes of 24 GB, on the same otherwise idle machine, together with the next change |
| Unread frames may use 88 MiB of a relay, not 40, while its advertised windows shrink | Drops in the same run: 0. Not timed by itself |

Correctness still rests on the timer alone: a loss that nobody reports, such as a corrupt frame, costs about a second.

**Wrong guess.** The first version counted the exit of a drained relay as a disruption, which shortened every timer
just when nothing could have been lost.

**Chunk boundaries** are not fixed after the first transmission. The receiver deduplicates by byte range, so a resend
can be cut to the grant that a slower link gives.

**After a slow period** the decaying maximum of the delay could still be many seconds, and a loss would have waited 1.5
times that. For bulk frames it now counts up to four times the grant's expected delay, plus 800 ms. No run has shown a gain.

**Resends in a drain without a fault.** `terminate-under-load` resent something in 12 of 200 runs on real sockets, for two reasons
that had nothing to do with the drain. With the three changes below, none of 200 did.

| Runs | Cause | Change |
| --- | --- | --- |
| 6 | A relay kept only copies with a number above all earlier ones. A second control connection, established just after the join, overtook frames that only the first one carried; those messages took 1 s | A routed frame is a duplicate only if another connection has delivered its number |
| 6 | After the startup, bytes that TCP still held fed a queue of 3 ms, which was taken for jitter. That restored the startup's steps of 35%, and the queue overflowed | A delay is jitter only if the site's delivery rate has fallen |
| | During the repair the rate dipped to a tenth, and the relay dropped the frames beyond 500 ms at that rate | On a fast link the excess must last 500 ms |

`sensor-power-loss` still resent something in 6 of 188 runs, six at a time. Ranks send the copy of a control frame through a drained
relay too, so its power loss left output unanswered, which counted as a disruption. The rule for a drained relay's exit now also covers
its silence: none of 156 runs.

## Lost acknowledgments

An acknowledgment travels through two relays only after a sign of failure. In case some are lost, their frames name the first incomplete message, and the acknowledgment of a duplicate names the bytes that the receiver holds around it.
After two resend timeouts a pair repeats one frame about three times a second, on changing paths, within its rank's limit on resends.
