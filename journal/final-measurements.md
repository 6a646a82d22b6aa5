# Final measurements

**Method.** `farlink bench --case NAME` on 32-core EPYC (Zen 3) virtual machines that ran nothing else. The hosts had other tenants: *withheld* is the steal time of `/proc/stat` over a whole run.
Earlier versions ran under the same benchmark, with `--executable`. [performance.md](../docs/performance.md) has the summary.

## Three versions, alternating

Three runs each, of three exchanges. `kilometer` had one at `0572384` and two at `0354fd4`, and the last two cases four. All runs kept all promises. At most 1.4% was withheld, except in
the first run of `kilometer` (4% and 9% for the two newer versions), `coupled` (10% at `0572384`), `25-gbps` (5% at `76d0ae7f`) and `40-gbps` (4% at `0354fd4`).

| Case | `0572384` | `0354fd4` | `76d0ae7f` |
| --- | --- | --- | --- |
| `kilometer`: each run's slowest exchange ÷ the floor | 6.16, 5.88, 5.83 | 4.05, 3.69, 3.52 | 3.19, 2.53, 2.38 |
| … control p99, ms | 2,168, 8,631, 6,139 | 722, 712, 698 | 151, 109, 112 |
| `coupled` | 1.64, 1.35, 1.29 | 1.019, 1.021, 1.020 | 1.059, 1.017, 1.022 |
| … control p99 | 83, 76, 67 | 39, 36, 38 | 37, 35, 32 |
| `25-gbps` | | 1.35, 1.30, 1.28 | 1.049, 1.025, 1.025 |
| … control p99 | | 45, 43, 40 | 46, 32, 31 |
| `small-fields` | | 1.14, 1.15, 1.15 | 1.07, 1.07, 1.07 |
| … control p99 | | 1,004, 954, 900 | 224, 221, 274 |
| `40-gbps` | | 2.15, 2.07, 2.04 | 1.36, 1.30, 1.41 |
| `one-pair`: later exchanges, Gbps | | 15.1, 15.4, 14.6 | 45.3, 45.4, 47.0 |
| The week's exchange: computation lost in later exchanges, % | | 2.4, 2.2, 2.2 | 2.0, 2.5, 2.3 |

The 1.059 of `coupled` was a first exchange; its later ones took at most 1.017. The lost computation did not improve, and the [earlier 1.4 to 1.6%](posting-on-busy-cores.md#the-computation-that-a-model-loses) did not recur in either version.

## Lossy links

These and the faults ran at `53a04da3` on another machine, with no earlier version beside them. Each cell is the slowest of four exchanges ÷ the floor, and the withheld share.

| Case | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| `loss` | 4.34, 41% | 2.27, 22% | 1.56, 1% |
| `high-loss` | 3.12, 28% | 2.12, 8% | 1.55, 1% |
| `long-loss` | 3.97, 25% | 1.86, 2% | 1.42, 0% |

With 48 + 48 ranks, [the processors limit these cases](lossy-link-feedback.md#where-the-time-goes-at-10-gbps).

## Faults

One run each with `--exchanges 100 --mixed-faults 10`. The floor and each fault last 2.447 s. Every byte was verified.

| ÷ the floor | `coupled` at `be13269d` | `coupled`, 25% withheld | `25-gbps`, 2% withheld |
| --- | --- | --- | --- |
| Mean, and without cuts | 1.042, 1.022 | 1.241, 1.221 | 1.170, 1.150 |
| Later exchanges without a fault: fastest, median, slowest | | 1.01, 1.17, 1.67 | 1.02, 1.10, 1.37 |
| Sensor alarm | 1.03 | 1.30–1.80 | 1.14–1.76 |
| Relay kill | 1.03–1.04 | 1.17–1.74 | 1.10–1.23 |
| Gateway loss | 1.06–1.07 | 1.19–1.35 | 1.16–1.26 |
| Pause | 1.06 | 1.06–1.34 | 1.38–1.62 |
| Cut | 2.29 | 2.46–2.54 | 2.32–2.34 |

The withheld time makes the two runs of `coupled` incomparable. Without faults, `25-gbps` was slower than in the short runs above, at 4.2 instead of 3.5 s/GB in all stages. Whether the machine or the faults caused that was not isolated.

## A violated promise

*Bounded memory* failed in two of these eleven runs. The checker's limit was 271.6 MB. One relay reached 291.0 MB in `coupled` with faults, and two reached 289.4 and 274.5 MB in run 2 of `high-loss`.
The cause was not isolated.
