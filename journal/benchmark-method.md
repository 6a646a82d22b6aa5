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
