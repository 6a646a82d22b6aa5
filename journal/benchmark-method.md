# Measuring 960 ranks on one machine

## Problem

The main job has 960 ranks, and the test machine 32 cores. Each exchange needs 6 GB of payload generated and 6 GB
compared, and a rank that polls takes a core from the relays and the emulator. The benchmark must time the library and
nothing else, keep working after the wide area has failed, and give Open MPI the same messages.

## Decisions

These were chosen by reasoning; the alternatives were not built, so there is no gain to report for any of them.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How ranks start together | A coordinator on a Unix socket names an instant of the monotonic clock | A Farlink barrier: it releases the sites a one-way delay apart, and fails after a cut, when local traffic must continue |
| How payloads are checked | Every value is compared with the generator's after the exchange; the history then holds the id of the message that matched | A checksum in the history: 32 bits collide among 730,000 small fields |
| What the C program sends | The plan file that `farlink bench` writes | A second plan generator in C. Only the payload function exists twice, and a test compares the two |
| How the C program waits | Four methods, since models differ. Its barrier sleeps for 20 ms between polls | `MPI_Barrier`, in which finished ranks would spin while the others are timed |
| Control messages beside `MPI_Waitall` | Two more threads, under `MPI_THREAD_MULTIPLE` | Sending them when the wait returns: the load would be closed-loop, and the latency that of the program |
| How a receive from any source knows its buffer | A tag that is unique at the receiver | Buffers of the largest size, and a copy: that is the program's work inside the exchange |
| Fortran | Only the MPI calls are in Fortran, behind seven functions | A second program: plan, payloads and schedule would exist twice, and MPI sees no difference |
| Comparing versions | `--executable`: one emulator and one program for all | Each version's own `bench`: a cheaper emulator would count as the product's gain |

Whether the 0.25 ms sleep slows plain Open MPI, which makes progress only inside calls, is not measured.
`farlink bench --mode open-mpi --poll-interval 0s` runs it without the sleep.

## Wrong guesses

- **The Rust API's figure stands for the main job.** That job is an MPI program. At commit `1e04c37` the Rust API took 1.03 on a quiet
  machine, where independently written MPI programs took 1.23–1.30 on a fresh one, and 5.2–7.9 with 480 + 480 ranks. The first C program
  was also too kind: it never probed, and tested one request in a pass. It is now the default, and probes in every pass.
- **Both MPIs meet the same scheduler.** Under MPICH the exchange took 1.14–1.21 × the floor at the same processor cost as Open MPI's
  1.01–1.05. Hydra calls `setsid` for each rank, so each is an autogroup, and the relays' nice value counts only within their own.
  With that group at nice -15 it took 1.01–1.02 (one run each). The testbed does not set this: the group is the user's whole terminal session.
- **A rank's processor time is the library's.** A sleep of 0.25 ms costs several microseconds, which adds 0.35 CPU-seconds for each GB at 48 + 48
  ranks: as much as the library should need. The program now reads its thread's clock around each sleep.
- **Emulator lateness shows when the machine limits a run.** It does not, because the emulator runs at a raised
  priority. The first full-size run, at a load average of 190, took 1.5 to 3.5 × the floor with 0.20% of packets late. At
  a load average above 600, 0.06% were late while control messages were posted 239 ms late (p99). The report now has
  that second figure.
- **Control messages spread over the link floor all meet bulk traffic.** Compression can end an exchange before the
  floor, and the later messages cross an idle link. The percentiles now count only those sent during the exchange.
- **Link bytes tell which exchange a program is in.** With compression the count falls behind, so a fault in a late
  exchange would never fire. With `--fields`, the C program's faults are placed at 0.4 of their uncompressed position.
- **`/dev/shm` can hold the benchmark executable and the MPI library.** With a `noexec` mount, as in containers, every MPI
  run failed. The testbed then uses the temporary directory.

## 480 + 480 MPI ranks on one machine

On a busy machine, Open MPI reported a rank as "exiting improperly" after a complete run. Its `MPI_Finalize` waits 2 s for `mpirun` to
acknowledge, and then returns. Two ranks without Farlink show it: with `mpirun` stopped at that point for 3 s the report came in 3 of 3
runs, and with 1 s in 0 of 2. The benchmark now disables the report. It also removes one reason for the delay: in `MPI_Init` and
`MPI_Finalize`, each waiting rank polls every 100 µs.

| Option | Time to pass `MPI_Init`, on 32 cores that other jobs kept busy |
| --- | --- |
| None | Over 172 s |
| Ranks under `nice -n 19` | About 225 s. `mpirun` was idle, but the waiting ranks still starved the last ones |
| **The program replaces `usleep`, and polls every 50 ms in those two calls** | About 50 s, but with a larger share of the processors |

The rows are single runs under different loads. With the share of the first two rows, a run with the last option still failed,
because starved ranks did not answer each other within 30 s.

## The size of the demo

`demo` measures
how many cores it gets beside the machine's other work, prints the rate that follows, and uses 2 ranks a site for each core. Its rate and bytes fall with the square of the core count, from the full size at 32 cores
to 78 Mbps and 23 MB at 2, so its link floor is 2.447 s on any machine.

Ranks of the Rust API are kept in step over a Unix socket that no fault affects.

## The MPI program's options, and its launchers

- `--wait test` tests up to the first incomplete request. With `waitall`, one further thread sends the control messages, and one blocks in `MPI_Waitsome`.
- A polling rank has one thread, so the `compute` shape also delays its control messages.
- With `--wildcards`, each quarter of the bulk messages has its own communicator. `--derived-types` verifies the gaps too, and `--fresh-buffers` times the page faults of the receive buffers.
- The arithmetic of `--compute` touches no memory, so competition for caches does not show.
- `--idle 17s` lets congestion windows decay between exchanges, as in a real run. Site-local messages continue after a wide-area error.
- `one-relay` has equal pairs, because a far busier rank would be limited by its one connection.

Open MPI runs with `mpi_yield_when_idle`, because its ranks share cores. The program slows Open MPI's polling in `MPI_Init` and
`MPI_Finalize`, with which hundreds of ranks would starve `mpirun`. `bench` also sets `orte_allowed_exit_without_sync`: if `mpirun`
answers 2 s late in `MPI_Finalize`, Open MPI reports an improper exit, with or without Farlink.

## The figures of a report

| Figure | Definition |
| --- | --- |
| Link floor | The larger direction's bytes, with packet headers, at the link rate, plus the one-way delay. Compression can beat it |
| Exchange time | From the common start until a rank sees the last bulk send or receive complete. The mean is also given without the first exchange, and without the time of cuts |
| Control latency | One way, from the scheduled send time until the receiving application has the message. Messages sent after the exchange do not count |
| … on bulk pairs | Only the messages whose rank pair and communicator also carry bulk data |
| Resent | Payload bytes that ranks transmitted more than once |
| Peak relay memory | Resident memory plus socket buffers of the largest relay, sampled |
| Relay CPU | Processor time for each forwarded GB, with the part of the emulated network that runs in the relays' system calls |
| Rank CPU | For each GB that an MPI rank sends or receives: the time in its MPI calls, plus that of Farlink's threads until all ranks have finished. Filling and checking do not count. Idle polls, which neither post nor complete an operation, are a stated part. Sleeps between polls are given apart |
| Emulator CPU | The testbed's own process within the exchanges, for each GB that a site sends, with the TCP input of the receiving gateways |
| First and later exchanges | The rate of the first site's payload, the messages a second, and the CPU of the sender, the receiver, each relay and the emulator |
| … sender and receiver | Rank CPU by direction, with idle polls. It is measured with `--return-bytes 0`, and derived from the two sites' totals up to half of `--bytes` |
| … computation lost | With `--compute`: by how much the slowest rank's step exceeds its computation. For the mean rank, the time of posting, preemption and waiting, and that of Farlink's threads, which may have run on idle cores |
| … all ranks posted, all completed | In the slowest exchange: when 50%, 90% and all of the ranks had posted, and had completed, their bulk operations |
| … processors busy | The whole machine's `/proc/stat`, until 90% had completed |
| Rank page faults | Of all MPI ranks, within an exchange |
| Messages verified | Receives whose every value equals the value sent |
| Emulator lateness | Packets delivered more than 2 ms late. Above 1%, the machine limited the run |
| Rank lateness | The p99 of how late control sends were posted. It is shown above 5 ms, when the ranks were short of CPU |

The exit status is 1 if a promise is violated. Rust ranks record a history for the [checker](scenario-families.md#what-the-checker-requires), and the MPI program checks delivery and order itself.

With several values of `--mode`, each run gets a new link with the same settings. The table gives the ratio of the first mode's mean to each other's.

- `open-mpi` runs the same executable as one job with direct, unencrypted TCP. It needs an emulator.
- `tcp` sends the same byte counts over bare paced connections, without verification. It is the practical ceiling if each connection gets dozens of its 128 KiB blocks.
- `--executable` runs another version of `farlink` on this version's emulator and MPI program. `--faults` fails with an earlier release.

`demo`, `bench`, `run` and `sim` print the same report, which names the kind of link. `--json` prints one object:

| Field | Contents |
| --- | --- |
| `summary` | The figures above: `mean_floor_ratio`, `exchange_seconds`, `control.p99_milliseconds`, `cpu_seconds_per_gigabyte`, `costs_by_exchange` and so on |
| `check` | The checker's results |
| `measurements` | Every sample and counter |
| `runs` | In a comparison, and with `--mode mpi` without `--html`: each run's `name`, `round`, `summary` and `cpu_seconds_per_gigabyte` |

## The shapes and faults of a workload

Every exchange has the same messages with new contents, on the world communicator.

| `--shape` | Bulk data |
| --- | --- |
| `uneven` (default) | Pair sizes vary by a factor of 7, and one pair in 50 is 20 times as busy |
| `equal`, `one-to-many` | The same bytes for every pair; the same, from one sender |
| `zipf` | The k-th pair carries bytes in proportion to 1/k |
| `one-pair` | One pair sends everything |
| `many-to-one` | One receiver, which posts its receives evenly over the floor plus `--delay` |
| `late-receivers` | One receiver in four posts its receives after `--delay` |
| `small-fields` | Messages of 1 to 15 KiB on 16 tags |
| `surface-fields` | Messages of 4 KiB to 4 MiB on 23 tags, with a mean of 173 KB |
| `asymmetric` | The second site sends a tenth as much |
| `compute` | Ranks sleep for `--delay` between posting and waiting |
| `strided` | `uneven` with `--derived-types` |

A polling rank has one thread and sleeps for `--poll-interval` between passes, which adds up to that much to each latency.
MPICH starts each rank in its own session, so with `kernel.sched_autogroup_enabled` each has the scheduling weight of all relays together.

Run by hand, `exchange.c` takes `--wildcards`, `--derived-types`, `--fresh-buffers`, `--blocking-sends`, `--computation-ns`, `--wait`, `--poll-interval-ns`, and `--threads`, which `waitall` needs for control messages.

With `--fields`, payloads are tiled with the file's fields, each tile multiplied by its own factor in [1, 2), so no tile repeats. The full size then needs 52 GB.

`--faults` puts the listed faults at 40% of evenly spaced exchanges. `--mixed-faults` uses every kind equally often, at 10% to 90% of an exchange.
With `--fields` these fractions are multiplied by 0.4, because progress is counted on the link. `--competing-traffic` adds one Reno flow for each 250 Mbps, and reports the rate that
they keep. Above the link's rate they are unlimited.
