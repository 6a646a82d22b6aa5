# A payload stall just below twice the timeout ended a job

**Found by** a model-run comparison of the guarantees with the stall watchdog.

**Symptom.** The guarantees say that a stall shorter than 2 `T` only delays. The scenario below failed with "passed small packets but no full-size packet for 126s".

| Run | `T` | Stall | Jobs that failed |
| --- | --- | --- | --- |
| Real processes, stalls from 10, 14 and 28 s | 60 s | 119 s | 2 of 3 |
| The same, from 14 s | 60 s | 100 s | 0 of 1 |
| Simulated, with random operations and a random start | 60 s | 119 s | 10 of 24 |
| The same | 60 s | 90 s, and 110 s | 0 of 24 each |
| The same | 10 min | 19 min | 3 of 12 |

```toml
failure_timeout = "60s"
site = [{ name = "ocean", ranks = 2 }, { name = "atmosphere", ranks = 2 }]
link = { rate = "20 Mbps" }
workload = { exchanges = 12, bytes = "200 kB", pairs = 2, control_messages = 0, idle = "3s" }
fault = [{ action = "drop_large_packets", max_packet_size = 1500, at = "14s", duration = "119s" }]
```

**Cause.** A link's watchdog counted 2 `T` + 6 s from the last answered full-size probe, which can precede the stall by `T` ÷ 4 + 2 s.
So a stall of about 1.75 `T` + 4 s could suffice. The checker permits an error after any stall longer than `T`, so no campaign showed it.
A pair's watchdog does not have this mistake: it starts when a frame begins to wait.

**Fix.** A relay reports a probe as overdue only 2 `T` + 4 s of heard time after its first evidence of the stall. That is the first unanswered probe, or an earlier
timeout of a connection, unless 8 KiB of payload or a probe has passed since. A waiting message soon causes such a timeout, which keeps the deadline of 2 `T` + 10 s.
The ranks' condition and the probes are unchanged, so a verdict can only come later than before.

| Simulated stall of 2 `T` − 10 ms, at `T` = 60 s | Failed jobs before, of 18 | After, of 48 |
| --- | --- | --- |
| 100 Mbps, messages up to 64 KiB | 15 | 1 |
| The same, messages up to 64 B | 14 | 0 |
| 20 Mbps, 250 ms, four relays a site | 12 | 2 |
| 100 Mbps, 3 to 23 s after a cut of 2 s | 14 | 5 |
| Every relay restarts in the stall | 13 | 27 |

In an independent, model-run test on real processes, the job survived a stall of almost 2 `T` in 5 of 5 runs with the fix, against 3 of 4 without it. So few runs do not show a difference.

**Cost.** The error of a lasting stall comes up to about `T` ÷ 4 later. A pair's verdict, which does not name the lost packets, precedes the link's more often.

**Tests.** `stall_is_not_timed_from_the_last_probe`; `lasting_stall_between_two_probes_is_an_error_in_time` guards the deadline.

**Wrong guess.** The first version ignored bytes that arrived within 0.1 s after a timeout, such as the padding that tests a new stream. After the cut, 12 of 48 jobs failed.

## Still open

- A relay that starts within a stall cannot date it, and postpones nothing. To count from its start would delay the error by up to 2 `T`.
- An [unrelated timeout](bug-stall-timed-from-an-earlier-timeout.md) between the last probe and the stall counts as its start, if less than 8 KiB has passed since in one of the two directions.
  A probe after each timeout would tell the two apart. It was not built: at 64 kbps, [jumbo probes cause early errors](liveness-probes.md#one-full-size-probe-for-both-sites).

So the checker still permits an error after a stall longer than `T`.

Also found here, with and without this fix, and not traced: in 1 of 12 seeds of `stall-corruption` at `T` = 10 min (seed 8), [a pair's error is 10 s late](bug-late-error-of-lasting-corruption.md).

**Fixed** since: a stall is [timed from frequent small probes](small-segments.md#stalls-are-timed-from-the-last-probe), and the tests named here have become those of `stall_gaps.rs`.
