# Waiting in the MPI layer

## Problem

The native library advances only inside its calls. A wait for another site called it once a millisecond, so a local
`MPI_Ssend` to that rank took 1,060 µs instead of 1.6 µs. But 960 ranks must also run on 32 cores.

## Options

| Option | Result |
| --- | --- |
| Sleep, unless the last native call did work | No library reports that. Not built |
| Spin while native requests or windows exist | Farlink sees neither on a native communicator. Not built |
| Spin unless the site has more ranks on the host than processors | Misses other jobs and a second site on the host, where each yield would cost a time slice. Not built alone |
| The same, and sleep for a while after a yield that took 500 µs or more | **Chosen** (`progress/spin.rs`). The pause is 16 times the yield, up to 100 ms |

In µs for each operation with a rank that waits in a barrier of both sites. The 32 cores had 40 to 80 runnable threads
during the runs of the first and last column, so the backoff applied at times:

| | Native | Sleeping | Chosen |
| --- | --- | --- | --- |
| MPICH 4.0.2: `MPI_Ssend` | 2.1 | 989 | 1.9 |
| MPICH 4.0.2: lock, accumulate, unlock | 8.9 | 3,232 | 6.7 |
| Open MPI 4.1.4: `MPI_Ssend` | 1.5 | 1,060 | 22 |
| Open MPI 4.1.4: lock, accumulate, unlock | 1.7 | 1,050 | 8.0 |

With 40 + 40 ranks on 32 cores, a waiting rank uses 0.7% of a core.

The figures below are from `tests/mpi_clients/run.py operations waits` on an idle 32-core virtual machine: the ranges of
three runs of release builds before and after, in turn. The ranks were not pinned. Each row has its own change.

## A crowded host

With 480 + 480 ranks under Open MPI, each wait woke once a millisecond, and one with a wildcard ten times as often. Each
sleep began with a spin of 32 polls. A remote message wakes its rank by itself, so the polls serve only the native library.

| Change | Processors in use | Mean delay of a remote message, ms | Longest |
| --- | --- | --- | --- |
| Before, named source | 24.8–25.0 | 0.93–0.94 | 3.2–17.6 |
| No spin, and sleeps times the ranks for each processor | 4.1 | 0.40–0.43 | 0.7–1.7 |
| Before, wildcards at one site | 31.3–31.5 | 0.66–0.77 | 2.2–3.9 |
| The same change | 17.9–19.1 | 0.46–0.51 | 1.0–1.3 |
| With the longer limit below, six runs | 4.6–5.1 | 0.37–0.42 | 0.7–1.1 |

Wildcards still polled every 1.5 ms, so their limit now grows with the square of that ratio, up to the others' 15 ms. The
price: on such a host, a local rendezvous with a waiting rank takes up to an eighth of the time that it has waited.

## Polls and `MPI_Waitany`

The profile of `MPI_Test` on the general path shows the allocator (four arrays a call) and the request table's lock.
`MPI_Waitany` paid 60 ns for each request of its array, and `MPI_Iprobe` took the engine's lock.

| Option for `MPI_Waitany` | Result |
| --- | --- |
| Test growing ranges around the last result | 10,000 receives in order take 0.13 s instead of 4.4 s, but a random index still costs most of the array |
| A queue of completed requests | It also holds those of other arrays, and has no indexes. Not built |
| A table of pending handles, which each completion clears (`request/pending.rs`) | **Chosen.** One load for each request. A collision only costs a look-up |
| One native `MPI_Testany` on the program's own array | **Chosen for native requests.** Farlink's handles are pending generalized requests there. It frees a handle before Farlink's table drops it, so concurrent threads cannot use it |

A probe that found nothing is repeated from a cache until the engine reports a change (`probe_cache.rs`). Its entries expire
after 50 ms, because the engine demands credit only for recently probed patterns.

| In ns | Open MPI: native | Before | After | MPICH: native | Before | After |
| --- | --- | --- | --- | --- | --- | --- |
| `MPI_Test` | 16–36 | 326–664 | 116–123 | 26–54 | 295–299 | 72–145 |
| `MPI_Testall` of 32 | 47–111 | 703–809 | 86–98 | 192–387 | 673–696 | 62–125 |
| `MPI_Iprobe` | 48–106 | 243–245 | 170–306 | 27–57 | 205–345 | 147–247 |
| `MPI_Waitany` of 10,000 remote, in µs | 23–41 | 620–698 | 21–27 | 41–67 | 692–803 | 9 |
| … local, with translated ranks | 22–37 | 600–618 | 20–21 | 40–46 | 626–636 | 42–44 |

The probe cache gains nothing measurable while the engine is idle, as here; it removes the wait for a busy one.

## Serving the native library less often

Polling threads were 65% of the machine at 480 + 480 ([the profile](mpi-exchange-profile.md)). `waits.c` showed why. On an
oversubscribed virtual machine a wakeup from `usleep` costs 25 µs, and the library's code and data have left the caches and
the TLB by then. One pass of Open MPI's progress loop, 20 ns in a loop, adds about 20 µs; its wildcard probe, which visits
every rank of the site, adds 30 µs more. So the number of native calls matters, and hardly their length in instructions.

| Step | Change |
| --- | --- |
| 1 | Call `opal_progress` instead of a wildcard probe. Do not yield, unless the program polls without a pause. Skip the local path while it has no request: each poll had kept its thread on a 1 ms timer. On an oversubscribed host, advance at most every 0.1 ms for each further rank on a processor |
| 2 | The interval is an eighth of the time since the rank last used the library, up to 1 ms and 4 ms for each further rank (`progress/schedule.rs`). A native probe that missed is not repeated until the library has advanced |

Processor time of the program's thread in ms a second, and the times that it ran. 128 + 128 ranks under Open MPI, on 32 cores that
other work shared, one run each. A poll is every 5 ms:

| | Before | Step 1 | Step 2 |
| --- | --- | --- | --- |
| `MPI_Recv` | 11.0, 316 | 9.7, 230 | 4.5, 88 |
| … with a wildcard | 20.4, 1,479 | 12.6, 226 | 5.8, 90 |
| 8 calls of `MPI_Test` | 12.6, 846 | 9.3, 198 | 7.2, 199 |
| … with a wildcard | 16.7, 1,168 | 15.0, 197 | 10.1, 198 |
| Wildcard `MPI_Iprobe` | 12.7, 411 | 12.6, 192 | 8.5, 197 |
| The sleeps alone | 5.6, 209 | 5.5, 197 | 4.7, 193 |
| The `local` thread beside `MPI_Test` | 1.6, 29 | 0.8, 16 | 0.7, 15 |

An idle rank's `control` thread runs 5 or 6 times a second, for 0.7 ms. The `local` thread's runs are its failure detector's.

**Wrong guess.** Step 1 was expected to suffice, since it makes each call cheap. It removed the yields and little else.

**The price.** At 15 ranks for each processor, a local rendezvous with a rank that has long been idle waits up to 57 ms instead of 15.

| Option for removing the timer | Result |
| --- | --- |
| Sleep without one while no native request exists | The library also needs calls for passive windows, lazy connections and queued eager sends, which Farlink does not see. Not built |
| A futex in shared memory, which a local sender wakes | It knows the receiver only for sends on spanning communicators, and only on one host, so the timer would stay. Not built |
| Lengthen the interval while calls find no work | Open MPI 4 and MPICH do not report that. The program's own use of the library stands in for it |
| One timer for all waiting threads of a rank (`progress/timer_role.rs`) | **Chosen.** With the sweep limit below, MPI calls of `bench --wait waitall` at 1 Gbps took 4.1 and 4.6 CPU-s/GB instead of 4.9 twice |

## Waking once

Every event of the endpoint woke every waiting thread, and `MPI_Waitsome` and `MPI_Testsome` then looked up each request of their arrays.

- A sleeping thread marks the requests that can end its wait in the table of pending handles, and only those wake it.
  `MPI_Waitall` marks its last pending request: a countdown would be exact, but needs a waker for each request.
- Wildcard receives are in that table too, and a selection of some requests skips everything in it.
- Handles come from a pool. They are neighbors in memory, so few collide in the table.
- `MPI_Waitall` frees completed requests while it waits. At 3 µs each, 60,000 would otherwise follow the last completion.
  **The first version failed:** it passed over the array at every poll, which took 40% of the thread with 18,000 requests. It now does so every 20 ms.

These were measured only together with the steps above, in [the exchange](mpi-exchange-profile.md).

## What remains of an empty poll

In a loop, the best of 61 batches under Open MPI, in two runs on a shared machine:

| In ns | Native, on an idle machine | Before | After |
| --- | --- | --- | --- |
| `MPI_Test` | 17 | 95–140 | 60–61 |
| `MPI_Testall` of 32 | 50 | 72–108 | 48–51 |
| `MPI_Iprobe` | 49 | 154–243 | 157–159 |
| … with a wildcard | 56 | 397–407 | 312–368 |

The medians on the idle machine showed no such gain for the Test functions: 102 and 85 ns before, 107 and 89 after. A Test
reads the clock and runs the native progress loop. A probe also takes two uncontended locks, of the communicators and of the probe cache.

## The intervals of a sleeping wait

A rank that waits on a spanning communicator spins, unless other threads need its processor or the host has more of the site's
ranks than processors. It then sleeps, and a message on such a communicator wakes it at once. It serves the native library at intervals of an
eighth of the time since it last used that: at most 1 ms, and 4 ms more for each further rank on a processor.
On such a host, Tests and probes on spanning communicators serve it equally seldom, unless they repeat without a pause.

## Operations before the tracking of calls

`operations` runs 2 + 2 pinned ranks natively and across two sites on loopback, and prints each operation's median. `waits` runs
15 ranks for each processor at each site, which wait for 2 s. The ranges of three runs on an idle 32-core virtual machine, in µs.
Its processors move between cache domains, which changes a native round trip threefold.

| Operation | Open MPI: native | Farlink | MPICH: native | Farlink |
| --- | --- | --- | --- | --- |
| Local `MPI_Ssend` to a rank that waits across sites | 0.4–1.5 | 0.7 | 0.5–1.3 | 0.4–1.2 |
| … `MPI_Send` of 16 KiB | 3.8–6.3 | 4.2–5.4 | 4.9–5.8 | 4.2–4.8 |
| … lock, accumulate, unlock | 0.12–0.21 | 0.12–0.19 | 1.9–5.0 | 1.9–4.4 |
| `MPI_Waitany`, one of 10,000 remote receives at a random index | 22–45 | 27–38 | 41–70 | 8–9 |
| Empty `MPI_Test` | 0.02–0.03 | 0.11–0.21 | 0.03–0.05 | 0.07 |
| Empty `MPI_Testall` of 32 | 0.05–0.10 | 0.08–0.15 | 0.20–0.36 | 0.06 |
| Empty `MPI_Iprobe` | 0.08–0.10 | 0.17–0.28 | 0.03–0.05 | 0.14–0.15 |

A site-local message to a wildcard takes 1.4 to 2.3 µs one way. The check that a buffer is accessible is one load below 1 MiB, once its page is known, and otherwise takes 1 to 3 µs.
