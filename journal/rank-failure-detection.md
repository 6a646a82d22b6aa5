# Failure detection in a rank

**Problem.** A pair was unreachable when its transmissions had failed for `T` + 2.8 s. That deadline is too tight for a
data plane that recovers through grants, streams and backoff, so six rules took time off it: overload reports, a limit on
those, the last eight outages, a restart after a control receipt, waits for a grant, and a cap on the resend timeout. A rank's
own stall restarted a period of 2.5 s without verdicts, so a stall every 2.5 s postponed an error for good. And an auditor
could lower heard times, so they were not monotonic.

## Design

| Part | Decides | Reads |
| --- | --- | --- |
| `FailureDetector` | Whether a link or a rank has been silent for `T` and its slack | Heard times, and the rank's own stalls |
| `StallWatchdog` | Whether a pair's lane, or a link, has made no progress in 2 `T` + 6 s | Heard times, and new acknowledgments or full-size probes |
| `Attribution` | The cause and the scope of a silence, never its time | The same, and the times of statuses |

- **The watchdog's clock is the heard time.** It stands still in an outage and in a stall of the rank, so neither needs a
  rule. A jump of over 1.2 s counts as one heartbeat. Counting nothing would let rare heartbeats hide a stall for good.
- **Progress caps the count at its age**, instead of restarting it. A restart on a newer progress time needs a threshold
  for dating noise, and a drift of 500 ppm passes 100 ms in 200 s, well within a stall timeout of 20 minutes.
- **Each lane has a watchdog**, or control messages would hide a payload stall. A backlog with nothing unacknowledged
  shares the progress of the rank's other pairs to that site: one turn among 480 peers can outlast any timeout.
- **After its own stall** a rank waits for as long as the stall lasted, which bounds TCP's backoff, and at most until it has
  run for 2.5 s, counted from 2.5 s before the deadline. Counted from the deadline, 5 of 1,000 seeds of `repeated-pauses`
  were late, and now none is. A deadline in running time alone was rejected: a stall early in an outage of 10 minutes
  would delay its error by the stall's length.
- **A verdict without a current status applies only to its rank.** A rank that lost its LAN during a neighbor's outage missed
  that neighbor's return, and failed it for the whole job. Every rank has the heard times, so none depends on another's verdict.

Two uses of `T` remain in resend timers. A relay's delay estimate is capped at an eighth of the stall timeout, and the
allowance for relays of over 2,048 ranks at `T` ÷ 32. Without them one lost frame could wait out the watchdog.

## Heard times at large sites

With more than 16 silent ranges a status called the whole site heard, and only auditors and relays had the true times.
Errors were up to `T` late if all of those failed.

| Option | Result |
| --- | --- |
| More auditors, or each rank times its neighbors | Any set of holders short of all ranks can fail together |
| A summary with the oldest time instead of the newest | Never late, but early for a rank that fell silent later |
| The exact 16 oldest ranges | Late for the seventeenth |
| **Exact times for every rank, as one shared frame** | The relay encodes them once for each change, and a trunk carries each version once |

At the target's size that [took gigabits](bug-statuses-of-late-ranks.md), so a status now has lower bounds, and the frame has a budget.
Until then, the bytes on the LAN grew with the nodes, not the ranks. They are about 4 for each range, and only while the
times are fragmented. With `attachment = "subset"` there is no trunk, and each rank gets its own copy. This removed the
appointment of auditors, the withdrawal of heard times and the exact mode after a partial verdict.

| Simulated | Summarized times | Exact times |
| --- | --- | --- |
| 16,384 ranks: join, and heartbeat bytes on the LANs | 0.64 s, 234 MB | 0.44 s, 225 MB |
| 512 scattered exits among 2,048 ranks: heartbeat bytes | 144 MB | 343 MB |

## Results

Simulated, 30 seeds of each family at `T` = 3 s, before the relay's liveness monitor:

| Family | Before | After |
| --- | --- | --- |
| `repeated-pauses` | 5 | 0 |
| `two-corruptions-2mbps` | 1 | 0 |
| 600 generated seeds | 0 | 0 |

| In `rank/` and `load.rs` | Before | After |
| --- | --- | --- |
| Rules that change when a verdict comes: the six above, the restarted period, withdrawn times | 8 | 2: the own stall, and shared progress |
| Constants in the time of a verdict | 12 | 8 |
| All constants, compression included | 120 | 121 |
| Those that are durations | 45 | 45 |

The total did not fall: the constants of connections, joins and compression remain, and the deferred cache, demands and
the check of a silent relay added their own.

## The rules of heard times

Ranks send a heartbeat every 500 ms, each at its own phase, and relays report the ranks that they hear. Every
report is dated by a lower bound of its send time in the receiver's clock, so one that waited in a socket buffer during an outage
proves nothing new. A relay whose clock has stood still advances it to that bound, and keeps that step out of its estimates of other clocks. A process that is new to the relay, or was suspended too, has no such bound. So all processes also exchange the **run time** (`run_clock.rs`), the highest count since any rank's commit: it corrects a relay's clock, and limits the date of a report. A relay pushes a status whenever more ranks are heard.

Heard times
only grow, with one exception that makes overlapping outages of a LAN and of the link count as one: a relay that has lost all its
ranks reports the heard time that they last had, and the other site adopts it. Likewise, a rank that returns from an outage of its own ignores a link time from within it. After a stall of its own, a rank waits for as long again, and at most until it has run for 2.5 s, counted from 2.5 s
before the deadline. A declared failure that it makes after a stall, after it has missed reports, or without a current status, applies only to that rank.
