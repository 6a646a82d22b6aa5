# A payload stall just below twice the timeout ends a job (open)

**Found by** a model-run comparison of the guarantees with the stall watchdog.

**Symptom.** The guarantees say that a stall shorter than 2 `T` only delays. The scenario below fails with "passed small packets but no full-size packet for 126s".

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

**Cause**, from reading the code. A link's watchdog counts 2 `T` + 6 s from the last answered full-size probe, which can precede the stall by `T` ÷ 4 + 2 s.
So a stall of about 1.75 `T` + 4 s can suffice. The checker permits an error after any stall longer than `T`, so no campaign showed it.

**Open.** No fix has been tried. `known_issue_stall_is_timed_from_the_last_probe` shows it. A longer limit would miss the deadline of 2 `T` + 10 s for a stall that begins just after a probe.
