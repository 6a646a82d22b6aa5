# A relay exceeded the least `relay_memory`

**Found by** an independent, model-run test of the core, and by a whole run of CI on a busy machine, in which `relay_stays_within_a_small_relay_memory` exceeded its limit by 0.7%.

**Symptom.** With 24 MiB, QUIC and four peers, a relay peaked at 24.6 to 25.3 MiB. The test's own scenario reached 25.7 MiB when two runs shared two cores, and 33.8 MiB at a setting of 32.

**Cause.** The process had [a reserve of 20 MiB](bug-small-relay-memory.md), which is about what it takes under traffic, so there was no margin. At 24 MiB, the rest is already the least that the engine needs.

**Wrong guess.** One run with `--threads 1` had 21.9 MiB, so a first fix allowed only one bulk thread below 32 MiB. The test's scenario then peaked at 23.5 to 25.5 MiB, as before, and that fix was removed.

**Fix.** The reserve is 26 MiB, and a relay refuses less than 32 MiB.

| `relay_memory` in MiB | Peaks before | Peaks after |
| --- | --- | --- |
| 24 | 23.0 to 25.7, in 18 runs | Refused |
| 32 | 28.7 to 33.8, in 12 runs | 25.9 to 29.1, in 30 runs |
| 40 | Not measured | 27.3 to 33.3, in 18 runs |

These are runs of the `dev` profile, with one or two on each pair of cores.

**Cost.** A setting from 24 to 31 MiB is refused. The budgets divide 7 MiB instead of 13 at a setting of 32, and 42 instead of 48 at 64. From 256 MiB on, and so by default, nothing changes.

**Test.** `relay_stays_within_a_small_relay_memory` runs at the least setting and 8 MiB above it, as before, with the same workload and bound.
