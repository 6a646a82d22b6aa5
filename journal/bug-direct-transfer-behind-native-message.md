# A direct transfer behind a long native message ended a healthy job

**Finder.** An independent, model-run test of the MPI clients, in 8 of 8 runs without any fault.

**Symptom.** A rank sent 100 kB on `MPI_COMM_WORLD` and 2 GB on a site-local communicator to one peer, at 400 Mbps. With a `rank_timeout` of 30 s, the job failed after 38 s: "rank 0 was unreachable".

**Cause.** The direct transfer starts one round trip later, so it queued behind the native message on the library's connection. Its [timeout](bug-native-library-stalls.md) allowed only for the bytes of other direct transfers.

## The first attempt

One rule replaces that timer's, for this bug and [its opposite](bug-direct-transfer-without-timeout.md). It separates two questions:

1. Has the library had the calls for everything that may precede the transfer? That takes 3 s and a second for each MiB, counted in ticks of 2 ms in which the ranks have advanced it.
   The bytes now include each rank's [bound of its native transfers](native-transfer-time.md).
2. Has `failure_timeout` passed since? That counts each second with at least one such tick.

**Cost.** The bound never falls, so after one native message of 1 GiB, a lost transfer is reported 34 minutes later: 1,024 s for each of the two ranks. A rank with a channel has one more thread, which wakes once a second.

**Limit.** The bound sums only the requests between two waits, and assumes 1 MiB/s. A program that queues far more than its bound, on a network near that rate, could still fail.

**Tests.** `native_channel::direct_transfer_waits_behind_a_slow_native_message` paces the library's sockets, and fails without the fix. `native_transfers_of_either_rank_postpone_the_timeout_of_a_direct_transfer` simulates the times.

## Undone

The fix above, commit 27534d7d, is undone, with its tests. An independent, model-run test of it found:

- A healthy job failed behind 10,000 native messages below 64 KiB while its receiver polled every few milliseconds, which had passed before (4 of 4).
- It still failed behind `MPI_Put` (5 of 5), and now did in a blocking `MPI_Win_fence` (2 of 2).

**Wrong guess:** that Farlink can bound what the library has queued.

A false failure without a fault is worse than a hang that a native run has too.

## The fix

Farlink measures what the library delivers, instead of estimating what it has queued. Both changes can only postpone the timeout, so no job that passed can fail.

- The timeout is `failure_timeout`. `rank_timeout` is about a silent rank, and here both ranks answer each second.
- At a query or an answer, a rank that polls sums `tcpi_bytes_acked` and `tcpi_bytes_received` of its process's TCP sockets, except Farlink's own. If the sum of both ranks has grown by 64 KiB, the timeout restarts.
  That covers messages of any length, one-sided transfers, collectives and other threads alike.

Three limits keep the error of a lost transfer from becoming a hang:

| Traffic that proves nothing | Limit |
| --- | --- |
| A launcher's heartbeats | The 64 KiB |
| That with other ranks, beside a black hole or a cut | Nothing restarts the timeout while a socket has had three retransmission timeouts in a row |
| The same after a reset, which leaves no stalled socket | Restarts end after an hour |

Two other rules were rejected without being built. Farlink's own connection cannot give evidence of the fault, because a reset or a filter can affect only the library's.
Counting only the sockets between the two ranks would miss a library whose peers share one queue.

**Cost.** With `rank_timeout`, a lost transfer is reported after `failure_timeout`. While a transfer has been pending for a second and its rank polls, the progress thread reads all descriptors up to four times a second, under the path's lock. Other transfers do no more work.

**Still open.** A library on InfiniBand or a similar network has no sockets, so a backlog of over `failure_timeout` still ends the job: `known_issue_direct_transfer_behind_traffic_without_tcp_sockets_fails_its_pair`. With the default of 10 minutes, that is 750 GB at 10 Gbps.

**Tests.** `native_channel::direct_transfer_waits_behind_a_slow_native_message` paces the library's sockets, and fails without the fix. `timeout_of_a_direct_transfer_starts_when_the_other_traffic_of_its_library_ends` and
`rank_timeout_does_not_apply_to_a_direct_transfer` simulate the times. `other_traffic_does_not_hide_a_stalled_socket_of_the_library` covers the second limit.
