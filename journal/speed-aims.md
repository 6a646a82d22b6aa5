# The aims for speed on one machine

**Method.** Commits `9f049e24` (before) and `953eb22a` (after) each ran their own `farlink bench OPTIONS --seed 7 --exchanges 3`, alternately, three times each, on a 32-core EPYC virtual machine that ran nothing else.
`kilometer-faults` had its six exchanges. At most 1% of the processors was withheld, and at most 0.6% of the packets were late. [The probe after inbound traffic](long-tail.md#the-five-changes) and two fixes of the overload allowance came later.

**These runs used the Rust API, although the aims are for MPI programs.** That was a mistake: the machine had no MPI, and `bench` then defaults to `--mode rust`. Pass `--mode mpi` to get an error instead.
That mode reports no phases and no processor time, and the Fortran case could not start. MPI ranks also poll, so these figures do not replace theirs: `loss` took 1.03 to 1.06 here, and [1.18 through MPI](cost-of-the-fixes.md) at the same commit.

## Every run

Each exchange ÷ the link floor, and the control messages' median and p99 in ms. Semicolons separate the runs. *Mixed* is `--max-control-bytes 8KiB`.

| Case | Time before | Time after | Control before | Control after |
| --- | --- | --- | --- | --- |
| `coupled` | 1.02, 1.01, 1.01; 1.01, 1.01, 1.01; 1.01, 1.01, 1.01 | 1.01 in all | 25, 31; 25, 29; 25, 28 | 25, 28; 25, 28; 25, 29 |
| … mixed | 1.02, 1.02, 1.01; 1.02, 1.02, 1.01; 1.02, 1.02, 1.02 | 1.02, 1.01, 1.01; 1.02, 1.01, 1.01; 1.02, 1.02, 1.02 | 25, 82; 25, 83; 25, 81 | 25, 29; 25, 30; 25, 28 |
| … the same again ¹ | Not run; 1.01, 1.02, 1.02; 1.02, 1.02, 1.02 | 1.01, 1.01, 1.01; 1.01, 1.01, 1.02; 1.02, 1.01, 1.01 | Not run; 25, 88; 25, 83 | 25, 29; 25, 32; 25, 29 |
| `480-ranks`, mixed | 1.08, 1.02, 1.02; 1.02, 1.02, 1.02; 1.02, 1.02, 1.02 | 1.03, 1.02, 1.02; 1.06, 1.02, 1.02; 1.02, 1.02, 1.02 | 26, 309; 25, 280; 25, 289 | 26, 37; 26, 36; 25, 34 |
| `small-fields` | 1.32, 1.12, 1.09; 1.09, 1.07, 1.07; 1.09, 1.07, 1.08 | 1.10, 1.08, 1.08; 1.11, 1.08, 1.09; 1.09, 1.13, 1.09 | 27, 734; 25, 204; 25, 197 | 27, 119; 27, 115; 27, 131 |
| `40-gbps` | 1.34, 1.36, 1.37; 1.31, 1.28, 1.29; 1.32, 1.36, 1.31 | 1.34, 1.35, 1.40; 1.29, 1.33, 1.41; 1.36, 1.37, 1.44 | 29, 40; 28, 39; 29, 40 | 29, 42; 30, 43; 30, 43 |
| `kilometer` | 2.49, 2.59, 2.52; 2.51, 2.68, 2.69; 2.48, 2.52, 2.43 | 2.52, 2.66, 2.63; 2.47, 2.61, 2.61; 2.61, 2.59, 2.72 | 46, 206; 47, 132; 46, 134 | 46, 96; 43, 91; 46, 110 |
| `kilometer-faults` | 2.64, 2.93, 2.80, 2.88, 2.66, 2.73; 2.54, 2.57, 2.59, 2.73, 2.70, 2.70; 2.41, 2.66, 2.64, 2.72, 2.64, 2.74 | 2.50, 2.66, 2.61, 2.76, 2.54, 2.72; 2.43, 2.50, 2.55, 2.65, 2.46, 2.66; 2.59, 2.80, 2.72, 2.79, 2.67, 2.75 | 50, 163; 47, 148; 48, 147 | 44, 92; 44, 95; 46, 100 |
| `kilometer-shared` | 4.90, 5.20, 4.97; 5.82, 5.73, 5.68; 4.90, 4.88, 4.85 | 4.40, 4.51, 4.68; 4.46, 4.67, 4.31; 4.77, 4.65, 4.70 | 26, 96; 25, 106; 26, 70 | 27, 50; 26, 49; 26, 48 |
| `loss` | 1.06, 1.03, 1.04; 1.04, 1.03, 1.04; 1.04, 1.05, 1.06 | 1.08, 1.10, 1.08; 1.10, 1.07, 1.05; 1.07, 1.06, 1.06 | 31, 52; 29, 47; 29, 52 | 28, 37; 28, 42; 29, 40 |
| `--ranks 48 --queue 5ms` | 1.24, 1.14, 1.11; 1.22, 1.22, 1.13; 1.34, 1.04, 1.01 ² | 1.12, 1.01, 1.01; 1.08, 1.02, 1.01; 1.19, 1.02, 1.01 | 24, 31; 24, 36; 24, 29 | 24, 29; 25, 29; 24, 27 |
| `--ranks 24 --bytes 600MB --rate 2Gbps --competing-traffic 3Gbps` | 5.76, 2.27, 2.12; 4.74, 2.77, 3.21; 6.17, 2.63, 2.52 | 1.39, 2.06, 2.33; 2.29, 1.92, 2.03; 3.25, 2.62, 2.51 | 37, 1,762; 36, 1,017; 32, 144 | 33, 206; 36, 155; 43, 158 |

¹ With an explicit `--mode rust`. ² That run violated `bounded_memory`: a relay reached 279 MB, with a limit of 272. The cause was not isolated, and three runs do not show that it is gone. Every other run kept every promise.

**Regressions**, none of which was traced to a change:

- `loss` takes about 3% longer: 1.05 to 1.10 instead of 1.03 to 1.06.
- The slowest exchange of `40-gbps` takes 1.40 to 1.44 instead of 1.31 to 1.37, and its p99 is 3 ms higher.
- `small-fields` takes about 2% longer than in the two better runs before. The relays' [LAN threads](processor-waits.md#at-full-size) are the suspect.

## Through MPI

`9f049e24` and `16dc0b26`, which has every change, then alternated with `--mode mpi --exchanges 2` on a Zen 3. Every message verified. The script that read the reports failed, so only each run's second exchange is known, and no control latency.

| Case | Before (s) | After (s) |
| --- | --- | --- |
| `coupled`, mixed | 2.49, 2.50, 2.49 | 2.48, 2.48, 2.48 |
| `small-fields` | 2.60, 2.55, 2.54 | 2.63, 2.57, 2.57 |
| `kilometer` | 7.02, 6.50, 5.90 | 6.89, 5.94, 5.99 |

The floors are about 2.45 s. So the changes leave these exchanges as they were, except that `small-fields` is about 1% slower.

## Where the time of `kilometer` goes

The limit is [2.45 s](where-the-time-goes.md#on-one-machine-before-choosing-what-to-speed-up). Times are each run's slowest later exchange.

| | Before | After |
| --- | --- | --- |
| Time (s) | 6.34, 6.58, 6.16 | 6.52, 6.39, 6.66 |
| … ÷ the limit | 2.59, 2.69, 2.52 | 2.66, 2.61, 2.72 |
| Control message: median; p99 (ms) | 46, 47, 46; 206, 132, 134 | 46, 43, 46; 96, 91, 110 |
| Posting, completion, the processors' shares and the last rank | Not measured | Not measured |

The exchange is no faster. The latest phases are [those of `76d0ae7f`](where-the-time-goes.md#on-one-machine-after-the-changes): processors 93% busy, and a tail of at most 2.5%.

## The aims

| Aim | Rust API | Met? | What stands in the way |
| --- | --- | --- | --- |
| Control p99 of 45 ms, 480 + 480 ranks | 34–37, mixed | Yes; through MPI only just | MPI had [43 to 46](processor-waits.md#at-full-size) with 64 bytes. Its mixed sizes were timed only [at a smaller size on busy cores](control-queues.md#each-changes-gain), with 67 to 125 |
| … small fields | 115–131 | No | [Posting](processor-waits.md#what-stands-in-the-way) takes MPI programs 60 to 110 ms even with all cores. Their p99 was 181 to 213 |
| … 100 Gbps | 91–110 | No | [About three threads wait for each core](processor-waits.md#what-stands-in-the-way), and a message needs six wake-ups. The median is already 43 to 46 |
| `kilometer`: 2.0 × the floor | 2.47–2.72 | No | The processors: [3.88 s/GB](cost-of-each-byte.md#a-later-look-on-zen-5-and-zen-3), where the aim allows 3.4 |
| `kilometer-faults`: 2.3 | 2.43–2.80 | No | The same: the faults add at most 0.1 to the slowest exchange |
| `kilometer-shared`: 2.3 | 4.31–4.77 | No | The processors: [6.4 s/GB](forwarder-arena.md#what-stands-in-the-way), where the aim allows 4.2 |
| `40-gbps`: 1.10 | 1.29–1.44 | No | The processors: [3.32 s/GB](cost-of-each-byte.md#a-later-look-on-zen-5-and-zen-3), where the aim allows 3.1 |
| A queue of 5 ms: 1.05 | First 1.08–1.19, later 1.01–1.02 | Except in the first exchange | [The warm-up ends with an overflow](short-and-shared-queues.md#result), and the last 10% take over a second. Without BBR, every exchange misses it |
| The first exchange beside flows that fill the queue: 2.5 | 1.39, 2.29, 3.25 | In two of three runs | [A queue that comes and goes](short-and-shared-queues.md#result) looks like the site's own, so the measurement of the capacity can start 9 s late |

## Through MPI

Commits 9f049e24 and 3e4a349b ran alternately three times. The hypervisor withheld up to 22% of the processors in two pairs, so this is the third.

| Case | Time ÷ floor | Control p99 in ms |
| --- | --- | --- |
| `coupled`, control messages of up to 8 KiB | 1.02–1.04, then 1.01–1.02 | 85, then 36 |
| `480-ranks`, the same | 1.06–1.65, then 1.03–1.05 | 719, then 65 |
| `small-fields` | 1.05–1.06, then 1.05–1.09 | 269, then 301 |
| `kilometer` | 2.37–2.39, then 2.50 | 515, then 103 |
| `loss` | **1.11–1.13, then 1.26–1.30**; 1.19–1.22 in another quiet run | 45, then 42 |

The regression of `loss` is not traced.
