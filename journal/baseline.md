# Baseline

Commit **0572384** is the first that runs the whole coupled exchange within the first targets: a mean of at most 1.3
times the link floor, control p99 under 50 ms, and relay memory within its bound. Measure later versions against it,
alternately, with:

```sh
cargo run --release -- bench
```

| Run on an otherwise idle 32-core AMD EPYC virtual machine | Exchanges ÷ floor | Control p99 (ms) | Peak relay memory (MiB) |
| --- | --- | --- | --- |
| 1 | 1.142, 1.056, 1.060, 1.070, 1.091, 1.075 | 41.8 | 153 |
| 2 | 1.140, 1.102, 1.077, 1.048, 1.051, 1.033 | 44.5 | 133 |
| 3 | 1.107, 1.051, 1.051, 1.043, 1.035, 1.048 | 38.3 | 151 |

The figures depend on the machine, because 960 ranks, four relays and the emulator share it. On a second 32-core virtual
machine, two earlier commits were timed alternately, three times each:

| Commit | Mean (s) | Exchanges 2–6 ÷ floor | Control p99 (ms) |
| --- | --- | --- | --- |
| a329dd0 | 3.77, 3.41, 3.79 | 1.17–1.45 | 55–63 |
| 505f039 | 3.22, 3.43, 3.52 | 1.18–1.24 | 65–70 |

Both started their ranks during the relays' warm-up. The baseline was not measured on that machine.

## Against commit 1b0c211

`bench` ran alternately, three times each, on a slower 32-core machine whose processors limited both commits. Mean ÷ floor:
baseline 1.376, 1.254, 1.289; 1b0c211 1.183, 1.132, 1.160. Control p99: 39–43 ms and 43–44 ms.

## Against commit a1c2a9d

The same method and kind of machine. Mean ÷ floor: baseline 1.355, 1.260, 1.192; a1c2a9d 1.191, 1.132, 1.131. Control p99:
43, 38, 40 ms and 38, 40, 36 ms. Peak relay memory: 152–156 MiB and 192–196 MiB.

## Against commit 89f75bc

On a 32-core virtual machine that returns free pages to a noisy host. Mean ÷ floor: baseline 1.065, 1.105, 1.052; 89f75bc
1.092, 1.046, 1.033. Control p99: 45, 44, 46 ms and 43, 38, 33 ms.

Commit a1c2a9d had reached 1.015–1.020 and 29–30 ms on a quieter host, and an earlier one 1.5–1.7 s on model fields. To separate
the host from the code, 0e99a21 ran alternately with 89f75bc. `slow-gateway.toml` took 1.20, 1.06, 1.07 against 1.08, 1.07,
1.16, and model fields 1.15 against 0.93 (one run each). The other rows were not compared.
