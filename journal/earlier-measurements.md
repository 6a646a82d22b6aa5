# Earlier measurements

These figures preceded the work on processor time that [performance.md](../docs/performance.md) reports. `farlink bench` then ran the
Rust API by default, which is now `--mode rust`. Its MPI program posted every receive and polled one request at a time, and the
emulator was a third more expensive. Many of the traffic shapes and links below have not been measured again.

Except in the next section, all figures are from real processes at commit `1e04c37` or earlier, on one idle 32-core AMD EPYC virtual machine, over the emulated link: 10 Gbps, 45 ms
round trip, a 45 ms queue, MTU 9000, TLS, two relays a site, default settings, and 3 GB each way. The link floor is 2.447 s.
The data is incompressible unless a row says otherwise, and every byte was verified. [benchmark.md](../docs/benchmark.md) has
the method. Each row is one run unless it gives a range; runs differ by up to 10%. This virtual machine returns free
memory to its host, which probably slows first exchanges. The testbed ran as root, which
[raises the priority](../docs/testbed.md#privileges) of the emulator and the relays.

## On a slower machine

Hosts of the same nominal size differ. On this one a relay needs 2.9 CPU-seconds for each GB instead of 1.9, and processors
limit the exchange, not the link. Each cell is the range of three runs, alternating with commit `1e04c37`, which precedes the
present failure detection. One of that commit's runs shared its host, and gives most of its upper ends. The faults are
`--exchanges 4 --faults kill,cut --fault-duration 1s`.

| Case | Rust API, 480 + 480 | … at `1e04c37` | MPI, 48 + 48 | … at `1e04c37` |
| --- | --- | --- | --- | --- |
| Mean of three exchanges without faults (s) | 2.88–2.91 | 2.80–3.31 | 3.05–3.13 | 2.97–3.47 |
| … control p99 (ms) | 36–39 | 34–41 | 50–55 | 52–64 |
| The exchange with the relay kill (s) | 3.37–3.59 | 3.29–3.67 | 3.57–3.90 | 3.64–3.78 |
| The exchange with the cut (s) | 4.43–4.65 | 4.22–4.93 | 4.70–5.07 | 4.48–4.68 |
| … control p99 of that run (ms) | 1,317–1,409 | 1,099–1,192 | 1,344–1,495 | 1,096–1,182 |

So traffic resumes 0.2 to 0.3 s later after a cut than at that commit.

`bench --mode mpi --ranks 480` took 3.6 to 4.5 times the floor in five runs on such a machine, with 200 to 213 MiB of relay memory.
Its 960 polling ranks [use most of the processor time](mpi-exchange-profile.md).

## 480 + 480 ranks, Rust API

| Command | Mean ÷ floor | Control p50, p99 (ms) | Peak relay memory (MiB) |
| --- | --- | --- | --- |
| `bench`, four runs | 1.027, 1.033, 1.046, 1.092 | 25.0–26.6, 33–43 | 148–178 |
| … the [baseline commit](baseline.md), alternately with the last three | 1.052, 1.065, 1.105 | 25.9–27.0, 44–46 | 125–165 |
| `bench --mtu 1500 --exchanges 4` | 1.041 | 25.6, 37.2 | 175 |
| `bench --exchanges 100 --mixed-faults 10` | 1.033 without the time of its two cuts, 1.053 with it | 24.9, 31.0 in exchanges without a fault | 218 |

In that run, an exchange without a fault took a median of 2.49 s. Each fault lasted 2.45 s, so it ended in the next exchange.

| Fault, twice each | Added to its exchange (s) | Added to the next (s) | Control p99, max (ms) |
| --- | --- | --- | --- |
| Relay kill | 0.12, 0.09 | 0.13, 0.23 | 37, 51 |
| Relay pause | 0.23, 0.15 | 0.15, 0.09 | 37, 52 |
| Silent gateway loss | 0.33, 0.18 | 0.19, 0.18 | 37, 56 |
| Drain | 0.26, 0.05 | 0.10, 0.38 | 32, 50 |
| Cut, beyond the outage | 0.44, 0.48 | 0.00, 0.00 | |

| Cost | Figure |
| --- | --- |
| Relay CPU | 1.9 s for each GB, or 4.7 cores for 10 Gbps each way; 3.9 cores with one relay a site. A tenth is the emulated network's |
| An idle rank | 0.09–0.10% of a core |
| A relay hop on an idle link | 14 µs in the relay, and 49 µs with the write on loopback, [without the wake-up of its thread](control-latency.md#a-hop-on-an-idle-link) |

## 48 + 48 ranks, side by side

`bench --exchanges 4 --mode mpi,open-mpi,tcp` runs the same C program under Farlink and under plain Open MPI with direct
TCP. An exchange takes 2.49 s under Farlink, 4.48 s under Open MPI with one or four links, and 2.62 s over bare TCP.

The emulator delivered 7–9% of Open MPI's packets late, so the machine limited those runs.

## Other traffic and links

The tables show `bench --ranks 48 --exchanges 3` with further options, or a file of `scenarios/full/`. Each shape has its own seed.

### Traffic, Rust API

| Options | Mean ÷ floor | Each exchange | Control p50, p99 (ms) | p99 on bulk pairs | Relay MiB |
| --- | --- | --- | --- | --- | --- |
| None | 1.022 | 1.04, 1.02, 1.01 | 25.7, 33.1 | 33.7 | 113 |
| `--idle 17s` | 1.019 | 1.03, 1.02, 1.01 | 24.8, 37.7 | 37.8 | 109 |
| `--shape zipf` | 1.026 | 1.05, 1.02, 1.02 | 25.7, 45.7 | 46.2 | 147 |
| `--shape one-pair` | 1.027 | 1.03, 1.03, 1.02 | 25.3, 31.1 | 31.1 | 113 |
| `--shape small-fields` | 1.155 | 1.30, 1.10, 1.07 | 26.7, 243.4 | 251.5 | 173 |
| `--shape late-receivers` | 1.016 | 1.02, 1.01, 1.01 | 25.1, 31.6 | 32.2 | 98 |
| `--shape many-to-one` | 1.481 | 1.53, 1.47, 1.44 | 25.2, 78.7 | 89.9 | 135 |
| `--shape asymmetric` | 1.011 | 1.01, 1.01, 1.01 | 23.8, 52.0 | 49.1 | 124 |
| `--shape compute` | 1.019 | 1.03, 1.01, 1.01 | 24.9, 34.3 | 33.8 | 130 |

The slow receiver of `many-to-one` alone needs 1.41 times the floor. With small fields, control messages wait for the
envelopes of earlier messages during the first 0.3 s.

### Through MPI (`--mode mpi`)

| Options | Mean ÷ floor | Each exchange | Control p50, p99 (ms) | p99 on bulk pairs | Relay MiB |
| --- | --- | --- | --- | --- | --- |
| `--shape zipf` | 1.038 | 1.05, 1.04, 1.02 | 27.8, 56.1 | 57.3 | 142 |
| `--shape strided` | 1.068 | 1.10, 1.06, 1.05 | 29.4, 67.0 | 70.7 | 164 |
| `--shape one-pair` | 1.128 | 1.17, 1.11, 1.10 | 26.2, 40.5 | 41.5 | 104 |
| `--shape small-fields` | 1.206 | 1.35, 1.11, 1.15 | 33.7, 1374.8 | 1445.8 | 184 |
| `--loss 0.1%` | 1.093 | 1.05, 1.07, 1.16 | 27.3, 49.9 | 49.4 | 137 |
| `--loss 0.1% --mtu 1500` | 1.159 | 1.18, 1.16, 1.14 | 28.1, 56.3 | 58.0 | 159 |

With a fault of 1 s in five of six consecutive exchanges, those with a kill, a pause, a gateway loss or a drain took 0.37
to 0.52 s longer than the one without a fault, and a cut 0.6 s beyond the outage. `one-pair` took 1.02 in three other runs and 1.38
on another machine; the cause of that spread is unknown.

### Links, Rust API

| Options | Mean ÷ floor | Each exchange | Control p50, p99 (ms) | p99 on bulk pairs | Relay MiB |
| --- | --- | --- | --- | --- | --- |
| `--loss 0.01%` | 1.050 | 1.03, 1.02, 1.10 | 25.0, 32.7 | 35.0 | 109 |
| `--loss 0.1%` | 1.079 | 1.12, 1.03, 1.09 | 24.8, 32.8 | 32.2 | 128 |
| `--loss 0.1% --mtu 1500` | 1.080 | 1.07, 1.10, 1.08 | 25.4, 34.2 | 34.7 | 132 |
| `--loss 1%` | 1.162 | 1.14, 1.18, 1.17 | 25.6, 51.2 | 51.1 | 164 |
| `--udp` | 1.016 | 1.02, 1.01, 1.01 | 25.2, 32.7 | 32.8 | 110 |
| `--udp --loss 0.1%` | 1.045 | 1.07, 1.03, 1.03 | 25.0, 31.3 | 31.3 | 115 |
| `--udp --loss 0.1% --mtu 1500` | 1.056 | 1.08, 1.05, 1.04 | 25.4, 32.8 | 32.6 | 182 |
| `--congestion-control reno` | 1.029 | 1.06, 1.01, 1.01 | 24.6, 50.6 | 51.2 | 149 |
| `--congestion-control reno --loss 0.1%` | 1.122 | 1.18, 1.09, 1.10 | 27.2, 43.9 | 44.9 | 177 |
| `--queue 5ms` | 1.016 | 1.02, 1.02, 1.01 | 25.3, 29.4 | 29.3 | 142 |
| `--queue 200ms` | 1.014 | 1.02, 1.01, 1.02 | 25.0, 29.9 | 29.9 | 110 |
| `--round-trip 10ms` | 1.027 | 1.03, 1.02, 1.04 | 8.2, 14.0 | 14.2 | 101 |
| `--round-trip 150ms` | 1.170 | 1.41, 1.06, 1.04 | 77.5, 89.2 | 90.2 | 166 |
| `long-round-trip.toml` | 1.144 | 1.36, 1.04, 1.03 | 77.9, 159.5 | 157.5 | 323 |
| `rate-drop.toml` | 1.769 | 1.02, 3.20, 1.09 | 25.3, 592.7 | 682.4 | 143 |
| `slow-gateway.toml` | 1.163 | 1.14, 1.18, 1.18 | 25.0, 34.5 | 34.6 | 211 |
| `--relays 1` | 1.036 | 1.04, 1.04, 1.03 | 25.3, 30.2 | 30.1 | 182 |
| `--competing-traffic 4Gbps` | 1.700 | 1.71, 1.70, 1.70 | 25.5, 31.7 | 31.7 | 73 |
| `--rate 2.5Gbps --bytes 750MB --competing-traffic 5Gbps` | 2.364 | 3.15, 2.08, 1.87 | 27.8, 235.0 | 237.6 | 125 |

| Case | Note |
| --- | --- |
| Reno with loss | The relays open more streams, which costs control latency. [`bulk_transport = "udp"`](../docs/job-file.md) is faster |
| 5 ms queue | Three other runs took 1.07–1.08 |
| 150 ms | The relays need about 6 s to measure the link. `long-round-trip.toml` gives them 9 s and 512 MiB. With 1% loss, MTU 1500 and one relay a site, exchanges take about 40 times the floor, for an unknown reason |
| `rate-drop.toml` | 50 Mbps for 3 s of exchange 2, which alone makes it 2.2 times the floor |
| `slow-gateway.toml` | One gateway has 1 Gbps from exchange 1 on. Three other runs took 1.07, 1.08 and 1.16 |
| 4 Gbps of other traffic | It kept its full rate, and the remaining 6 Gbps need 1.67 times the floor |
| Unlimited Reno flows on 2.5 Gbps | They kept 37% of the link, and Farlink had 32–53% |

## Compression

`bench --fields DIRECTORY` sends f64 output of an ocean model (1800 s steps) one way and of an atmosphere model (600 s)
the other. Exchange 4 is the least predictable, because one atmosphere field changes only in every third step. All other
figures on this page are for incompressible data. Other work shared the host in these runs, except those marked "idle".

| Run | Cores | Exchanges 1 to 6 (s) | Control p50, p99 (ms) |
| --- | --- | --- | --- |
| 288 + 288 ranks, 6 Gbps, 1.8 GB (the same floor), two runs | 20 | 2.09, 1.49, 1.49, 1.92, 1.57, 1.48 | 29, 80 |
| | | 2.28, 1.79, 1.66, 1.83, 1.60, 1.57 | 28, 72 |
| … `--no-compression` | 20 | 2.48, 2.58, 2.59 | 26, 33 |
| … `--mode mpi`, 29 + 29 ranks | 20 | 2.10, 1.59, 1.52, 1.72, 1.55, 1.52 | 35, 157 |
| Full size, 480 + 480 ranks, two runs | 32, idle | 4.5, 2.3, 2.0, 1.9, 1.7, 1.8 | 27, 113 |
| | | 3.3, 2.1, 2.0, 2.2, 2.1, 2.1 | 26, 61 |
| … `--mode mpi`, 48 + 48 ranks | The same | 2.4, 2.3, 2.1, 2.3, 2.0, 2.0 | 33, 164 |
| … `--mode open-mpi --tcp-links 4` | The same | 4.6, 4.3, 4.7, 4.1, 4.3, 4.8 | 105, 3,555 |

About 40% of the bytes are saved. The machine limits the full-size runs: an exchange needs about 30 CPU-seconds, and the
first also touches 12 GB of new memory, which here makes it slower than an incompressible one.

The other runs use `--relays 1 --ranks 120 --pairs 100 --rate 4Gbps`, which leaves cores free. Times are multiples of the floor.

| Data | Exchanges 1, 2, 3 | Mean of 4 to 6 | Saved | Control p50, p99 (ms) |
| --- | --- | --- | --- | --- |
| Ocean 1800 s and atmosphere 600 s; idle, three runs | 0.77, 0.58–0.60, 0.56–0.57 | 0.60–0.63 | 45–46% | 26, 31–41 |
| Both models with 20 s steps | 0.79, 0.54, 0.52 | 0.52 | 50% | 27, 37 |
| Atmosphere 600 s without constant regions (fields 0 to 3) | 0.86, 0.76, 0.74 | 0.74 | 26% | 26, 33 |
| Dense turbulence from a third model, short steps | 0.85, 0.79, 0.75 | 0.71 | 27% | 26, 33 |
| … steps too long for history to help | 0.86, 0.86, 0.85 | 0.85 | 17% | 26, 31 |

| Where compression cannot gain, or should not | On (s) | Off (s) | Control p99 on, off (ms) |
| --- | --- | --- | --- |
| Incompressible data; idle, median of nine exchanges | 2.488 | 2.484 | 29–35, 29–30 |
| 100 Gbps link, 24 + 24 ranks, 2 GB of fields; idle, three runs: exchange 1 | 1.81–2.12 | 1.70–1.83 | |
| … mean of exchanges 2 to 5 | 1.72–1.82 | 1.73–1.79 | 63–71, 64–67 |
| A spinning process for each core, 750 MB of fields: exchange 1, then the mean | 1.76, 1.16 | 1.80, 1.76 | 54, 46 |

So it costs time in the first exchange on a fast link, probably through page faults.
One result is unexplained: `--mode mpi --ranks 15` at 3 Gbps, on 12 cores that builds and tests were using, took 8.6 s and
then 2.6–4.6 s with compression, and 2.7 s without it directly afterwards.

## Commit 47f47b0

Three runs each, alternating with 1e04c37 and 0572384, whose rows are in [performance.md](../docs/performance.md). This commit checked for a
blocked backlog in a sliding period, and its first exchange often lost 1.5 s. Commit 9136d74 reverts that; the two were not timed alternately.

| Case | Mean of later exchanges | First exchange | Control p99 (ms) | Rank CPU | Relay CPU |
| --- | --- | --- | --- | --- | --- |
| `test`: polls with `MPI_Test` and `MPI_Iprobe` | 1.02–1.04 | 1.11–1.63 | 51–176 | 2.3–2.6 | 1.2–1.4 |
| … `16-cores` | 1.16–1.79 | 1.86–1.87 | 57–169 | 1.8–2.5 | 0.9–1.5 |
| `480-waitall`: 480 + 480 ranks | 1.02–1.11 | 1.16–1.56 | 47–66 | 2.6–3.3 | 1.4–2.2 |
| `480-test`: they poll every 5 ms | 1.13–1.35 | 1.34–1.79 | 38–157 | 3.6–3.8 | 1.4–2.0 |
| `fields`: model output | 0.79–0.83 | 1.00–1.02 | 74–90 | 3.0 | 1.2–1.4 |
| `small-fields`: with derived types, probes and wildcards | 1.09–1.28 | 1.67–1.74 | 1,210–2,075 | 4.3–5.4 | 1.1–1.2 |
| `one-message`: 4.5 GB each way | 1.06–1.10 | 1.45–1.50 | 41–47 | 1.8–2.0 | 1.1–1.2 |
| `rust`: the Rust API, 480 + 480 ranks | 1.03–1.04 | 1.06–1.62 | 196–219 | | |

## Commits db813c6 to c3aae9e

Real processes ran on one idle 32-core AMD EPYC virtual machine, over the emulated link: 10 Gbps, 45 ms round trip, MTU 9000, two
relays a site, default settings, and 3 GB each way. The link floor is 2.447 s. Unless a row says otherwise, an
[MPI program](../docs/benchmark.md#the-mpi-program) with 48 + 48 ranks ran under Open MPI 4.1.4, polled every 0.25 ms and sent incompressible
data. Every byte was verified. The testbed ran as root, which [raises the priority](../docs/testbed.md#privileges) of the emulator and the relays.

```sh
scripts/measure-performance target/release/farlink --fields DIRECTORY    # names select cases; --executable runs another version
```

Each range is of three runs. Rows marked ³ have six exchanges a run, at commit `e134436`; the others are of `db813c6`. The earlier commits and Open MPI ran on another machine of that kind, with the same emulator
and program, [alternating](earlier-measurements.md#commit-47f47b0) with `47f47b0`. Rows marked ¹ are one run. Rows marked ² and the
`faults` run are of `47f47b0`, whose first exchange often lost 1.5 s.
Times are multiples of the floor. CPU is in seconds for each GB; that of the ranks includes their idle polls.

| Case | Mean of later exchanges | First exchange | Control p99 (ms) | Rank CPU | Relay CPU |
| --- | --- | --- | --- | --- | --- |
| `test`: polls with `MPI_Test` and `MPI_Iprobe` ³ | 1.02–1.04 | 1.02–1.11 | 37–47 | 2.5–2.6 | 1.1–1.3 |
| … at `1e04c37` | 1.22–1.24 | 1.23–1.26 | 83–97 | 2.9–3.0 | 2.5 |
| … at `0572384` | 1.24–1.31 | 1.26–1.37 | 86–103 | 3.0–3.2 | |
| … `open-mpi`: plain Open MPI ¹ | 1.90 | 1.86 | 3,813 | | |
| … `16-cores` | 1.12–1.21 | 1.15–1.25 | 96–120 | 1.5–1.6 | 0.8 |
| … `fresh-buffers` ¹ ² | 1.02 | 1.06 | 54 | 2.5 | 1.1 |
| … `loss`: 0.1% ¹ ² | 1.10 | 1.72 | 158 | 2.6 | 1.3 |
| `waitall`: blocks in `MPI_Waitall` ² | 1.01 | 1.13–1.63 | 42–186 | 1.8–2.1 | 1.1–1.2 |
| `fortran-mpich` ¹ ² | 1.47 | 1.64 | 31 | 2.8 | 1.8 |
| `480-waitall`: 480 + 480 ranks ³ | 1.01–1.02 | 1.02 | 115–127 | 2.2–2.3 | 1.2–1.3 |
| `480-test`: they poll every 5 ms | 1.03–1.04 | 1.05–1.06 | 40–42 | 3.0 | 1.2 |
| `fields`: model output ³ | 0.71–0.82 | 0.87–1.00 | 76–98 | 3.0–3.2 | 1.1–1.2 |
| … at `1e04c37` | 1.01–1.17 | 1.22–1.47 | 134–421 | 3.5–4.3 | 2.6–2.8 |
| … `open-mpi-fields`: plain Open MPI | 1.87–1.90 | 1.93–2.07 | 3,829–3,903 | | |
| `small-fields`: with derived types, probes and wildcards | 1.12–1.14 | 1.20–1.52 | 2,371–3,221 | 4.4–4.9 | 1.1 |
| … at `1e04c37` ¹ | 1.45 | 1.57 | 2,201 | 5.4 | 2.4 |
| `one-message`: 4.5 GB each way | 1.04–1.10 | 1.04–1.10 | 35–40 | 1.8–1.9 | 1.0–1.2 |
| … at `1e04c37` | 1.29–1.58 | 1.31–1.60 | 44–47 | 2.5–2.9 | 2.5–2.7 |
| `rust`: the Rust API, 480 + 480 ranks | 1.03–1.04 | 1.02–1.03 | 217–275 | | |

In one run of `faults`, the exchanges with a relay pause, a gateway loss, a drain or no fault took 1.03 to 1.16. The first, with a relay kill,
took 1.68, and the one with a cut of 1 s took 1.67.

With `--ranks 480 --wait waitall --faults kill,gateway-loss,drain,cut` ³, the exchange with the relay kill took 1.06–1.22, with the gateway loss
1.08–1.15, with the drain 1.04–1.08, and with a cut as long as the floor 2.24–2.28.

### What limits these runs

| Case | Limit |
| --- | --- |
| `16-cores` | Processors. The emulator alone needs 1.7–2.3 CPU-seconds for each GB, or 4 to 6 cores |
| `480-waitall` | The control p99 includes sends that began 40–51 ms late. The likely cause: one rank announces each start to 480 others 245 ms ahead, and that takes [about nine round trips](../docs/scale.md#small-messages-between-many-pairs) |
| `fields` | Processors: all 32 cores were busy, 6 with the polling threads and 5 with the emulator |
| `fortran-mpich` | [The scheduler favors MPICH's ranks](../docs/benchmark.md#the-mpi-program) over relays on the same machine. With the relays' group raised, an earlier run took 1.01 |
| `small-fields` | In one traced run, most of a control message's delay passed before its send, while the rank was still posting fields |
| `rust` | The control p99 was 35–39 ms at `1e04c37`. The cause of the increase is unknown; the last exchange is also the slowest |
| Plain Open MPI | The emulator delivered 36–44% of its packets late, so these runs overstate its time. In all other runs at most 1.9% were late |

### Fast links

These [cases](../docs/benchmark.md#named-cases) ran on the [delay line](../docs/testbed.md#the-delay-line), with relays and ranks as ordinary users, 24 + 24 ranks, BBR and default
settings. Each range is of three runs at commit `638c7de`, on the same kind of machine.

```sh
farlink bench --case kilometer --exchanges 3 --mode mpi,tcp,open-mpi --tcp-links 4    # also 25-gbps and 40-gbps
```

| Case | Each later exchange | First exchange | Control p99 (ms) | Rank CPU | CPU of each relay | Emulator CPU |
| --- | --- | --- | --- | --- | --- | --- |
| `25-gbps`: 7.5 GB each way | 1.27–1.39 | 1.27–1.46 | 40–47 | 1.53–1.58 | 0.74–0.79 | 0.32–0.34 |
| … bare TCP | 1.01 | 1.10 | 31 | | | 0.18–0.19 |
| … plain Open MPI | 2.80–5.51 | 2.77–2.84 | 4,549–4,862 | | | 0.23–0.25 |
| `40-gbps`: 12 GB each way | 2.01–2.22 | 2.05–2.13 | 44–46 | 1.50–1.55 | 0.72–0.76 | 0.35–0.36 |
| … bare TCP | 1.01–1.02 | 1.10–1.11 | 30–31 | | | 0.17–0.19 |
| … plain Open MPI | 3.47–3.92 | 3.47–3.71 | 6,624–7,052 | | | 0.22–0.24 |
| `kilometer`: 100 Gbps, 30 GB out and 13 GB back | 3.66–4.30 | 3.65–3.90 | 654–893 | Sender 1.81–1.93, receiver 1.42–1.50 | 0.69–0.82 | 0.64–0.72 |
| … bare TCP | 1.02–1.12 | 1.11–1.12 | 33–51 | | | 0.23–0.24 |
| … plain Open MPI | 6.87–7.26 | 6.89–7.22 | 5,917–6,681 | | | 0.35–0.39 |

Those rows precede the present rate controller and data path. At commit `c3aae9e`, on a machine without AVX-512, the later exchanges of `25-gbps` took 1.09–1.35, and
those of `kilometer` 3.81–6.27, with 1.5–1.7 CPU-seconds for each GB at each relay. Other tenants starved that machine in two of the three runs. Alternating with it, the earlier
data path took 1.38–1.69 and 3.82–5.72, with 0.8–0.9 at each relay of `kilometer`.

Bare TCP at 100 Gbps takes 1.02–1.03, except in the exchange that [BBR pauses](delay-line.md#what-remains-between-bare-tcp-and-the-floor) to measure the round trip.
With plain Open MPI, 1.3–2.9% of the packets were late, so the machine limited those runs; in the others at most 0.6% were.

## Commits 7f05122 and aae870e

The named cases, on a 32-core EPYC (Zen 3). Each range is of three runs at commit `7f05122`, or `aae870e` where marked ¹, which alternated with `cc639cc`. Other tenants withheld the machine's processors for 2 to 71 s in
each run of all cases. Times are multiples of the link floor, and include the first exchange. CPU is in seconds for each GB.

| Case | Each exchange | … at `cc639cc` | Control p99 (ms) | Rank CPU | Relay CPU |
| --- | --- | --- | --- | --- | --- |
| `coupled`: 10 Gbps, 3 GB each way | 1.01–1.02 | 1.01–1.02 | 36–40 | 2.4–2.5 | 0.9 |
| `small-fields` | 1.04–1.15 | 1.04–1.17 | 474–572 | 3.0–3.1 | 0.9 |
| `25-gbps` | 1.02–1.08 | 1.07–1.16 | 45–49 | 1.3 | 0.6 |
| `40-gbps` | 1.44–1.63 | 1.65–1.94 | 42–46 | 1.2 | 0.5–0.6 |
| `kilometer`: 100 Gbps, 30 GB out and 13 GB back | 2.90–3.08 | 4.35–6.03 | 816–913 | 1.3–1.4 | 0.6–1.0 |
| `480-ranks` ¹ | 1.01–1.05 | 1.01–1.18 | 131–253 | | |
| `loss`: 0.1%, without BBR ¹ | 1.14–1.27 | 1.16–1.30 | 48–51 | | |
| `high-loss`: 1% ¹ | 1.30–1.45 | 1.50–1.59 | 47–58 | | |
| `long-loss`: 0.1% over 150 ms ¹ | 1.29–1.48 | 1.27–1.61 | 101–109 | | |
| `halo` ¹ | 1.13–1.16 | 1.17–1.44 | | | |
| `one-to-480` ¹ | 1.82–2.18 | 1.85–2.32 | | | |

| Case | Rate in the later exchanges | … at `cc639cc` |
| --- | --- | --- |
| `one-pair` | 36–38 Gbps | 19–21 |
| `one-pair-blocking` | 26–30 Gbps | 18–19 |
| `message-rate` | 597,000–642,000 messages a second | 321,000–387,000 |
| `one-relay` ¹ | 44–46 Gbps | 33–35 |
| `relay-message-rate` ¹ | 3.9–4.2 million messages a second | 3.3–3.5 |
| `broadcast-rate` ¹ | 217,000–226,000 calls a second | 121,000–143,000 |

Both sites and the link share the machine's cores. `kilometer` takes 4.5 to 4.7 CPU-seconds for each GB in all stages, so its 43 GB keep 32 cores busy for over 6 s.
[The processor matters](long-frames.md#the-limit): a Xeon with AVX-512 needs about half as much. In `kilometer` and `small-fields`, most of a control message's delay
passes before its send, while the busiest rank is still posting on a core that it shares.

A week's campaign then lost 1.9%: 64 ms in each exchange, 0.54 s for a gateway fault and 0.69 s for a cut at 10 Gbps, and 2,083 s in restarts.

## Scale with earlier protocols

Each row is one run, of the second release or an earlier commit, without the [window](../docs/scale.md#small-messages-between-many-pairs) of small messages. Nodes have 128 ranks, and every byte was verified. An exchange has 3 GB each way over four pairs a
rank, with four messages a pair: at full size, a million messages of 3 KB each way.

### Real relays, many engines in each process

Each node is one thread with 128 rank engines and their forwarder, and real sockets and TLS to the relays. There is no
local path. The sites are [virtual machines](#the-main-job-through-mpi) 45 ms apart, and relays have `--threads 2`.
Times are the maxima over all processes.

```sh
cargo build --release -p farlink-testbed --example many_engines
target/release/examples/many_engines --config job.toml --site ocean --scenario run.toml \
    --start-time UNIX_SECONDS --period 20 --process-index 0 --process-count 8
```

Run it on each compute machine, with its own index and one future start time, beside `farlink relay` on each gateway.
`run.toml` is a [scenario](../docs/scenarios.md) with the job file's sites, such as `scenarios/full/122880-ranks.toml` with your link.

| Machines of a site | Link | Join (s) | Exchanges of 122,880 engines ÷ floor | Peak relay memory (MiB) |
| --- | --- | --- | --- | --- |
| 8 gateways with 6 cores, 8 compute machines with 8 | 4 Gbps | 4.8 | 1.09, 1.05, 1.06 | 86 |
| | | 3.7 | 1.12, 1.05, 1.05 | 81 |
| | | 3.6 | 1.11, 1.05, 1.05 | 87 |
| | | 3.0 | 1.11, 1.09\*, 1.05 | 83 |
| 24 gateways and 24 compute machines, with 4 cores | 10 Gbps | 3.1 | 1.31, 1.31, 1.14 | 60 |
| | | 2.8 | 1.26, 1.10, 1.11 | 53 |
| | | 2.9 | 1.40, 1.28, 1.39 | 65 |

\* A relay was killed during this exchange, and not restarted.

Both rates are near what those machines carry: with bare TCP at the link's rate, the slowest gateway reached 58–65% of its
share. On [another set of machines](short-frames.md), with slower gateways, 4 Gbps took 1.07–1.42 × the floor.

The network tunnel is the limit: its one thread uses up to 0.9 cores of a gateway. With 8 relays, a relay's control thread uses
0.22 cores while idle and 0.48 during an exchange, and its bulk threads 0.57. After the join, the largest process has 43 KiB for
each of its 7,680 engines.

### Simulated

This and the following sections are of protocol version 1, without liveness probes, exact heard times and shared writes.

10 Gbps and 45 ms; the relays start 8 s before the ranks. The simulator has **no CPU or TLS cost**. Its memory is that of
all engines, the payload and the history. The heartbeat share is of one direction of the link, with reports, declared failures and
packet headers, averaged over the run.

```sh
cargo run --release -p farlink-sim --example scale -- scenarios/full/122880-ranks.toml    # 16 GB, 12 minutes of one core
```

The other rows use that file with two relays a site, fewer ranks, and four pairs for each rank of a site. For the first:

```sh
sed 's/ranks = 61440/ranks = 480/; s/relays = 8/relays = 2/; s/pairs = 245760/pairs = 1920/' \
    scenarios/full/122880-ranks.toml > 960-ranks.toml
cargo run --release -p farlink-sim --example scale -- 960-ranks.toml
```

| Ranks | `attachment` | Relays a site | Join (s) | Exchange ÷ floor | Heartbeats ÷ link | Control p99 (ms) | Memory (GB) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 960 | `direct` | 2 | 0.12 | 1.02 | 0.016% | 47 | 0.6 |
| 3,840 | `direct` | 2 | 0.36 | 1.07 | 0.016% | 156 | 2.0 |
| 15,360 | `shared` | 2 | 0.62 | 1.08 | 0.018% | 332 | 5.9 |
| 122,880 | `shared` | 8 | 0.45 | 1.12 | 0.14% | 185 | 15.8 |

The last run has 12 s, including the long reports of join and finalize. Between those, 8 + 8 relays take 0.101% of the
link during exchanges (simulated with 512 ranks), and under 0.1% while idle. Control latency is far above that of small
jobs, because all ranks send their envelopes and inline payloads at once.

### 4,096 real processes

On one 32-core AMD EPYC virtual machine, `farlink run scenarios/full/4096-processes.toml` (`direct`, 2 Gbps, 600 MB each way) joined 9.7 s after the first process
started. Its exchanges took 3.37, 1.14 and 1.10 × the floor, a relay used at most 80 MiB, and every promise held.

### Three and eight sites

`scenarios/full/three-sites.toml` has links of 0.5 to 2 Gbps and 10 to 90 ms; `eight-sites.toml` has 50 to 400 Mbps and
10 to 150 ms. One pair of sites is cut for 5 s from the start of the third exchange. The cells are the times of the
**other** directions ÷ the floor of their own link: the median, and the worst in parentheses. They are `pair_exchanges` in
the `--json` report.

| Sites | Run | Before the cut | During it | After it |
| --- | --- | --- | --- | --- |
| 3 | Simulated | 1.01 (1.02) | 1.02 (1.02) | 1.01 (1.02) |
| 3 | Real processes | 1.03 (1.04) | 1.03 (1.03) | 1.03 (1.03) |
| 8 | Simulated | 1.08 (1.37) | 1.06 (1.15) | 1.06 (1.22) |
| 8 | Real processes on 24 machines | 1.13 (1.63), the first exchange | 1.07 (1.47) | 1.06 (2.05) |

The last row is the second of two runs on virtual machines with 4 cores, in which the cut lasted 3 s, began within the
second exchange after that pair had finished, and five exchanges followed. In the first run the medians were 1.04–1.13. Its cut hit the reduction that
starts an exchange, so one site started late. The worst directions have round trips of 120 and 150 ms at 50 to 100 Mbps.

On one machine, eight sites with their 56 emulated directions need about 22 cores. The ranks, which have the lowest
priority, then wait up to 100 ms for a core, and exchanges take 1.4–2.0 × the floor.

## Separate machines with earlier protocols

Every figure here is from real processes, and every received byte was verified. The runs under faults, the endurance runs and
the scaling with gateways used protocol version 1, without [liveness probes](../docs/architecture.md#the-link-failure), so the times
of errors and of recovery from a cut may differ now.

### The main job through MPI

480 + 480 ranks of the [benchmark's MPI program](../docs/benchmark.md) under MPICH 5.0.2, 3 GB each way, 10 Gbps and 45 ms. The floor is
2.425 s. Each site has 24 compute machines and 24 gateways, with 4 cores each; relays have `--threads 2`.

These are virtual machines whose network is a tunnel with an MTU of 60,000. The tunnel uses their own cores, and carries
about 1.2 Gbps each way for one machine, both networks together, which is why there are so many gateways. Bare TCP carried
9.97–9.99 Gbps between them, and 9.8–10.0 Gbps to the compute machines at the same time. Processors differ by up to a factor of two.

```sh
farlink bench --ranks 480 --exchanges 5 --idle 3s --save-plan plan.txt
mpicc -O2 -pthread -o exchange crates/farlink-cli/benchmark/exchange.c -lm
srun farlink exec --config job.toml --site ocean -- ./exchange plan.txt result.json     # at each site, with its launcher
```

| Run | Exchanges ÷ floor | Control p50, p99 (ms) | Peak relay memory (MiB) |
| --- | --- | --- | --- |
| Ranks poll every 250 µs | 1.37, 1.20, 1.14, 1.05, 1.05 | 33, 110 | 52 |
| The same | 1.25, 1.05, 1.04, 1.05, 1.06 | 32, 72 | 47 |
| The same | 1.33, 1.05, 1.05, 1.06, 1.05 | 32, 89 | 39 |
| The same; a relay is killed at peak traffic in the third exchange | 1.12, 1.05, 1.05, 1.06, 1.05 | 32, 71 | 44 |
| Ranks block: `--wait waitall --threads` | 1.41, 1.05, 1.05, 1.05, 1.05 | 32, 199 | 52 |

The first exchange is slower in every run, and the latencies include it.

### Throughput against the number of gateways

Separate machines, 48 + 48 ranks, 45 ms, each gateway capped at 300 Mbps, and 150 MB each way for each gateway. Each
figure is the mean of five exchanges. Bare TCP between the same gateways carried 287–301 Mbps a pair.

| Gateways a site | First set of machines: Mbps each way | ÷ linear | Second set | ÷ linear |
| --- | --- | --- | --- | --- |
| 1 | 284 | 1 | 228 | 1 |
| 2 | 561 | 0.99 | 465 | 1.02 |
| 4 | 1,090 | 0.96 | 911 | 1.00 |
| 8 | 2,137 | 0.94 | 1,894 | 1.04 |

In the second set, the hypervisor withheld up to a quarter of a gateway's processor time. The relays take such delays
for a queue and slow down, which bare TCP does not. Give a relay cores of its own.

### Faults on separate machines

480 + 480 ranks of the Rust workload and 3 GB each way, on 48 compute machines with 2 cores and 4 + 4 gateways with 4 cores,
45 ms apart. They were virtual machines like those above, and **the link was scaled down to 2 Gbps**, where the floor is 12.04 s.

#### An hour under faults

One run of 62 minutes with `failure_timeout = "30s"`: 205 exchanges 5 s apart, and 16 faults that all hit traffic. The
checker passed 1,517,000 messages and 1.23 TB, and no operation failed. From minute 6 on, the clocks of a gateway and of
two compute machines were stepped by +1 year, −1 year and +1 hour.

| Fault | Exchanges during it (s) |
| --- | --- |
| None: 170 exchanges | 12.19–12.44; the median is 1.016 × the floor |
| A gateway loses power, twice | 12.2–12.5 |
| A gateway is destroyed, and replaced 146 s later | 12.3–12.7 |
| A gateway is paused or cut off for 35 to 45 s, three times | 12.3–12.5 |
| The sites are partitioned for 28, 26 and 10 s | 40.6, 38.6, 19.2 |
| The same one way, for 25, 25 and 15 s | 38.8, 33.1, 28.2 |
| A compute machine is paused or cut off for 20 to 28 s, four times | 25.8–29.5 |

| Median of each quarter of the run | |
| --- | --- |
| Exchange (s) | 12.28, 12.26, 12.23, 12.23 |
| Control latency (ms), as the mean of both directions, because the clocks drifted by up to 0.1 s | 29.3, 30.5, 29.2, 29.1 |
| Rank memory, mean (MiB) | 15.2, 15.5, 15.8, 15.9 |
| Relay memory, mean of the six that never restarted (MiB) | 34.5, 37.1, 37.6, 38.2 |
| Descriptors of a rank, mean; of a relay | 35–36; 1,053 |
| Threads of a rank; of a relay | 6; 10 |

Five ranks grew by 4 to 12 MiB in one step.

#### Faults that end the job

One run each, with `failure_timeout = "10s"`, in the second exchange. The checker passed each history.

| Fault | First error after | Failed operations |
| --- | --- | --- |
| The sites partitioned for 20 s (3 Gbps link) | 11.9 s | 32,732 |
| The same, one way | 11.8 s | 22,240 |
| A compute machine with 20 ranks destroyed | 10.6 s | 2,801; all other pairs continued |

#### Other runs

| Run | Result |
| --- | --- |
| 328 machines: 320 with one core and three ranks, and 8 gateways; the same job and link. A gateway lost power in the sixth of nine exchanges | The checker passed. Exchanges took 12.16–12.35 s |
| `exchange.c` under MPICH 4.2 with OFI over TCP: 16 + 16 ranks on 16 machines, 500 exchanges. A gateway lost power, another was paused, and the sites were partitioned for 15 s, and one way for 10 s | Every rank passed |
| The [OASIS tutorial](../docs/oasis.md), 100 times as long, with each model on its own machine. Six of eight relays were killed | The received fields equal the native run's |
