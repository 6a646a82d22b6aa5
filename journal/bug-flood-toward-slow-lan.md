# Small messages toward a slow LAN end a healthy job (open)

**Found by** an independent, model-run test of the core.

**Symptom.** 16 + 16 ranks exchange 200 messages of 100 bytes between all pairs. Each site's host receives at most 5 Mbps, and the link has 400 Mbps. At `T` = 3 s a rank is
"unreachable" after 13 s. That test also showed it at 20 Mbps with 800 messages, and at `T` = 15 s.

**Cause.** The control windows and the resend timers follow the link's capacity, and nothing reports that of the last hop. So frames and their resends queue for seconds at the
destination's relays. A heartbeat's answer waits behind them, so the rank replaces its connection after 0.7 s, which discards the queue and causes more resends: each host dialed 650 to 850
times. A pair then has five timeouts and no receipt, while its site gets others.

**What failed.** Real processes, at 5 Mbps and `T` = 3 s, on a loaded machine. None of these changes was kept.

| Change | Runs that completed |
| --- | --- |
| None | 0 of 2 |
| Arriving frames postpone the replacement by up to 1 s | 0 of 1 |
| That, and statuses pass the routed frames in the relay's queue | 1 of 3; with up to 10 s, 0 of 1 |
| A receipt after its frame's timeout explains other timeouts, as an overflow does | 1 of 2; with the previous change, 0 of 2 |

A further attempt ran only on the engines of the test. A relay reported an overflow whenever it closed a rank's control connection with queued frames, so that
those timeouts were explained.

| Rate of each connection | Failed receives of 51,200 | With the change |
| --- | --- | --- |
| 15 kB/s | 0 | 0 |
| 11 and 10 kB/s | 191 and 440 | 0 and 0 |
| 9 kB/s | The job ends: "no relay heard rank 1" | The same |

It was not kept. It moves the threshold only as far as the next false verdict, and a rank that keeps reconnecting would postpone the stall verdicts of all pairs.

**Untried.** Limit a rank's queue at the relay by time, and report its drops to the senders as overflows, which shrink their control windows. The bulk lane has such a notice.

**Test.** `known_issue_flood_toward_a_slow_lan_makes_ranks_unreachable`.
