# Who waits for whom

## Problem

With a wrong tag in one receive, `farlink status` said `HEALTHY` and `Last progress 0.1 s ago` until the allocation ended: that
progress was the relays' own. With one slow rank, the summary showed `Waiting` 45% and 0%, which named the site but not the
rank. To learn why ESMF's set-up took 15 s, a user had to write a profiler.

## Deciding that a run is deadlocked

| Option | Result |
| --- | --- |
| No cross-site message for some time | A model that computes for an hour looks the same. It remains as `message_age_seconds` |
| A token that visits all ranks | 122,880 hops a round, and a rule for each lost token |
| Count sent and received messages over the job | With relay subsets a rank reports to two relays, so sums count it twice |
| **Each rank reports an interval in which it was passive** | Chosen. Unions, minima and maxima ignore duplicates, order and restarts |

Only the last was built. Senders own reliability, so a rank knows by itself that nothing of its own is in flight. The intervals
are in the run time that all processes already share, so a late report is still true, and no relay's clock matters.

Three cases needed more than that:

- **The local path has no acknowledgments.** A rank that has been blocked for a second uses the flush of finalize, once for each peer with new messages.
- **The news of a finalize is in flight too**, and no rank owns it. After a cut, a relay could get the other site's reports before its rank
  learned that its source had finalized. So a rank is not passive while a link is unheard for 5 s, and `deadlock_timeout` is at least 10 s.
- **A native collective may work** for any time. Excluding such ranks would miss the usual deadlock, in which most ranks wait in a barrier of
  their own model. It counts as working while all its members are in it.

Two limits remain. The site's MPI does not say whether a call moves data, so [only its size](native-transfer-time.md) tells a transfer from a wait.
A site-local sender without envelope credit is never passive, because its receiver repeats its demands.

Simulated, 600 seeds of each of the families `deadlock`, `long-wait` and `long-wait-faults` had no violation. Removing conditions shows what the families test:

| Condition removed | False reports in 150 seeds of `long-wait` |
| --- | --- |
| The rank does not compute | 47 |
| Nothing is in flight | 12 |
| Every link is heard | 0 |
| No gap between samples | 0 |
| The last three together | 18 |

So the third and the fourth are mostly covered by the second, and rest on the argument above.

## Getting the reports to the operator

`status --site` reaches only one site's relays, and needs the other's waits. A periodic view of about 1 kB between 16 pairs of relays would take
most of a 64 kbps link. So a relay sends its view when a route test begins, which `status` and a scrape cause anyway, at the end of a run, and while
all its ranks have been passive for 30 s. A running job adds nothing to the link.

Lists are cut at each step. The longest waits alone would be thousands of ranks in a barrier, so a view also has the longest in each function, and those of
ranks with an unmatched message. Totals of functions are maxima over ranks, for the same reason as the intervals. With 30,720 ranks on a relay,
all in 240 native barriers, a view has 6.6 kB. Building it took 8 ms under the engine's lock, so the relay's check for ended runs, once a second, omits it.

## Saying why a run was slow

The ranks for which the others wait are those that are blocked least. `Waiting` cannot show that, because it counts a posted receive during computation.
Timing each call would cost two clock readings a call, so the blocked time is sampled: at random intervals around 50 ms, growing to 1 s after 400 s, and [longer on a crowded host](processor-waits.md).
A cause needs 10% of the run, and three standard deviations of the sampling. Relays sample whether the link is down or has a backlog, and what limits it.

A site that only receives would make the sender look late by the time of the transfer, so that is subtracted. The first version also explained a
deadlock as 99% of latency; the time since the last message is now subtracted too. And it named a rank only if that was blocked half as long as the median, which
hid a late rank on an overloaded machine, where latency took 70% of the run. It also ignored a rank with no blocked sample and no cross-site message, as
one that delays nobody: that is exactly the late rank of an allreduce.

## Cost

The sampling thread's processor time, from `/proc/PID/task/TID/schedstat`, in one run of 4 MPICH ranks on a loaded machine, with the test profile:

| Rank | First 20 s | From 100 to 120 s |
| --- | --- | --- |
| Outside MPI | 0.055% of a core | 0.014% |
| Blocked in a barrier | 0.072% | 0.038% |

A rank's report follows every other heartbeat, in the same write. The cost within each call is in [the entry on the tracker](checkpoint-timeout.md).

## A report that held heartbeats

With `shared` attachment, `status` called a healthy job `STALLED` in 19 of 72 calls, and took 3 s for each of them. A forwarder holds a rank's heartbeat while the previous one
has no answer, and it took every frame without a route for a heartbeat. No relay answers an activity report, so the next heartbeat waited for a status that the relay sent by itself.
Reports of stalls had the same fault, but are rare. The forwarder now holds only heartbeats. The simulated families had no violation, so a test on real processes found this.

Three known issues with `shared` attachment stopped showing with that change. The late error of lasting corruption went from most seeds to 0 of 60. The evidence for the other two is
weaker, because their causes were never traced: a pair's late error with a long timeout shows in 0 of 101 seeds, where at least one had it, and the false error after a black hole and
a pause in 0 of 3,500, where about one in 1,000 had it. Their seeds are regression tests now.
