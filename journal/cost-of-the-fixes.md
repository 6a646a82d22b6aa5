# What the correctness fixes cost the main job

`farlink bench` at `cd12e51` (before) and `e134436` (after) ran alternately, three times each, on an idle 32-core machine. Every byte was verified,
and at most 0.73% of the emulator's packets were late. Times are the mean of six exchanges, divided by the link floor.

| Options | Time before | Time after | Control p99 before (ms) | After (ms) |
| --- | --- | --- | --- | --- |
| None | 1.029, 1.017, 1.019 | 1.022, 1.019, 1.048 | 43, 35, 40 | 47, 37, 46 |
| `--ranks 480 --wait waitall` | 1.046, 1.022, 1.023 | 1.015, 1.017, 1.016 | 48, 35, 34 | 127, 115, 126 |
| The same, `--faults kill,gateway-loss,drain,cut` | 1.275, 1.262, 1.267 | 1.295, 1.252, 1.262 | 2,658, 2,657, 2,645 | 2,593, 2,621, 2,636 |
| `--fields` | 0.910, 0.816, 0.749 | 0.852, 0.761, 0.739 | 118, 93, 78 | 98, 87, 76 |

Without options, the ranks' CPU time rose from 2.25–2.33 to 2.47–2.55 s/GB.

The one large change is the control p99 at 480 + 480 ranks. Its sends began 40–51 ms late at the 99th percentile, against at most 9 ms before. The program's
rank 0 sends each start time to every rank, 245 ms ahead. The control window now spreads those 480 messages over about nine round trips, so some ranks
probably learn of the start after it. That follows from the code, and was not traced. The benchmark is unchanged, so that its figures stay comparable.

## The last commit

The same comparison at `52c185f`, with at most 0.85% of the packets late:

| Options | Time before | Time after | Control p99 before (ms) | After (ms) |
| --- | --- | --- | --- | --- |
| None | 1.022, 1.017, 1.021 | 1.033, 1.019, 1.017 | 39, 41, 39 | 41, 40, 37 |
| `--ranks 480 --wait waitall --faults kill,gateway-loss,drain,cut` | 1.298, 1.300, 1.280 | 1.251, 1.252, 1.254 | 2,681, 2,649, 2,662 | 2,619, 2,689, 2,599 |

Without options, the ranks' CPU time rose from 2.14–2.22 to 2.40–2.53 s/GB. An earlier set at `425dc60` gave 1.200, 1.018 and 1.102 before, and 1.567, 1.075 and 1.169 after.
The host withheld processor time then, and limited five of those six runs.

The endurance scenario passed with the Rust workload on 4 cores, a few commits before `425dc60`: 2,661,120 messages, and at most 32.8 MiB a relay. The descriptors of
the two relays that never restart went from 69 to 75 and from 73 to 70, and the report marks the first as growth.

That is no leak. A later run, at `6c76e3f8`, listed the descriptors by kind every 30 s. While the faults lasted, those two relays had 33 to 79 sockets, depending on which peers were down. In the
37 minutes after the faults they had 55 to 57, and 59. Pipes, which a pool keeps, varied between 1 and 27 throughout. So a quarter with faults has a lower median than one without:
78, 87, 90, 90 and 75, 90, 90, 90. That run passed too, with 2,661,120 messages and at most 34 MiB a relay.

## Labels, the route table, small segments and the further step of finalize

The relays and ranks of `0354fd4` (before) and `70a27ba` (after) ran alternately under the later commit's `bench`, three times each, on an idle 32-core machine.
Every byte was verified, and at most 1.1% of the packets were late. Times are the slowest later exchange of each run, divided by the link floor.

| Case | Time before | Time after | Control p99 before (ms) | After (ms) | Rank CPU before (s/GB) | After (s/GB) |
| --- | --- | --- | --- | --- | --- | --- |
| `test` | 1.024, 1.020, 1.028 | 1.017, 1.019, 1.019 | 43, 38, 38 | 38, 38, 37 | 2.50–2.55 | 2.46–2.50 |
| `480-waitall` | 1.026, 1.020, 1.014 | 1.015, 1.017, 1.016 | 148, 94, 104 | 102, 97, 106 | 2.21–2.85 | 2.26–2.37 |

The case `faults` has no comparison. With the earlier relays, the later `bench` never saw the job join, probably because their protocol differs, and so failed for missing faults. The earlier
`bench` applies faults in earlier exchanges than it should. After the changes, the exchange with a relay kill took 1.11–1.14, with a pause 1.11–1.14, with a gateway loss 1.11–1.19, with a drain 1.04–1.12, and with a cut of 1 s 1.68–1.69.

## Priorities of control messages, QUIC's memory and the bounded detector

`be13269d` (before) and `9f049e24` (after) each ran their own `farlink bench --case NAME --exchanges 3`, alternately, three times each, on an idle 32-core EPYC (Zen 3).
At most 0.7% of the packets were late, and at most 2.7% of the processors withheld. Times are the slowest exchange of each run, divided by the link floor.
The later commit also has the speed changes of [the final measurements](final-measurements.md), so the table shows only that the fixes together took none of that gain back.

| Case | Time before | Time after | Control p99 before (ms) | After (ms) | Rank CPU before (s/GB) | After (s/GB) |
| --- | --- | --- | --- | --- | --- | --- |
| `coupled` | 1.07, 1.01, 1.01 | 1.02, 1.02, 1.01 | 53, 36, 35 | 38, 36, 37 | 2.5 | 2.3–2.4 |
| `small-fields` | 1.35, 1.09, 1.11 | 1.06, 1.07, 1.08 | 1,302, 498, 435 | 229, 222, 227 | 3.1–3.7 | 2.9 |
| `loss` | 1.20, 1.20, 1.20 | 1.18, 1.18, 1.18 | 48, 56, 52 | 47, 47, 47 | 2.6 | 2.5–2.6 |
| `kilometer` | 4.78 ¹, 3.07, 2.76 | 2.59, 2.53, 2.52 | 2,102, 607, 608 | 175, 115, 157 | 1.3–1.6 | 1.1 |

¹ That run failed the benchmark's check. Only its verdict was kept, and not the promise that it broke.

## The later fixes of the link, the matching and the direct transfers

`be13269d` (before) and `72410bcb` (after) each ran their own `farlink bench --case NAME --mode mpi --exchanges 3`, alternately, three times each, on an idle 32-core EPYC. Times are the mean of each run's exchanges, divided by the link floor.
The later commit also has all speed changes in between, and two changes that were then undone: early resends and the limit of inline payloads.

| Case | Time before | Time after | Control p99 before (ms) | After (ms) | Rank CPU before (s/GB) | After | Relay CPU before | After |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `small-fields` | 1.14, 1.08, 1.06 | 1.05, 1.05, 1.05 | 1,283, 393, 428 | 206, 189, 171 | 3.1–3.6 | 2.9–3.0 | 0.9 | **1.2** |
| `loss` | 1.24, 1.16, 1.15 | 1.16, 1.22, 1.11 | 51, 47, 54 | 41, 40, 44 | 2.6 | 2.4–2.6 | 2.0–2.1 | 2.1–2.2 |
| `kilometer` | 3.45, 2.68, 2.96 | 2.42, 2.38, 2.36 | 962, 648, 600 | 79, 78, 81 | 1.3–1.4 | 1.1 | 0.6–0.8 | 0.6 |

The times of `coupled` were cut off that output; its relays took 0.9 to 1.0 s/GB before, and 1.0 to 1.1 after. An earlier set, of `0b1d0c9e` against `7fc6cecd`, gave 1.010 to 1.019 before and 1.011 to 1.012 after for `coupled`, 1.055 to 1.115
and 1.049 to 1.052 for `small-fields`, and 1.24 to 1.30 and 1.20 to 1.29 for `loss`.

In a further set, of `be13269d` against `e38e8eae`, the hypervisor withheld 23 to 56% of the processors and up to 49% of the packets were late, so it compares nothing. All 24 of its runs verified every byte.
