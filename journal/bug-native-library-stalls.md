# A fault that stopped only the native library hung the job

**Finder.** An independent, model-run test of the MPI layer, with an MTU black hole, a payload stall and a TCP reset on a site's LAN.

**Symptom.** A program that used only `MPI_COMM_WORLD` stopped at its next long message, or in `MPI_Finalize`, while `status` said `HEALTHY`. Without the [native channel](native-channel.md) it continued, or failed in time.

**Cause.** Farlink's own connections survive these faults, and the library's do not. A direct transfer had no timer, and finalize waited for every packet. A pair also returned to the library
whenever its receiver polled, so each message waited for TCP to take over again, and any error of the library was fatal.

**Fix.**

- A pair leaves TCP only when an empty packet has arrived behind the missing ones. A direct transfer starts only if its request has come in a packet. So a library that has stopped gets nothing more.
- The channel has a communicator that returns errors. After one, the pair stays on TCP, with a warning.
- A direct transfer that has started cannot move to TCP, because the library keeps both buffers. It fails the pair once both ranks have polled for `failure_timeout` + 3 s, plus a second for each MiB
  of their pending transfers, without a completion. Each second of that is a query and its answer, so time in which either rank computes does not count.
- The first version of that timeout ended a healthy job, as an independent, model-run test showed: across six cuts of 4.1 s, the library's retransmission timer had doubled to 26 s.
  A late answer now restarts the count, and adds twice the age of the stall, up to TCP's 120 s. `direct_transfer_outlasts_the_backoff_of_its_library_after_repeated_cuts` simulates that.

That rule [fired too early](bug-direct-transfer-behind-native-message.md) in one case and [never](bug-direct-transfer-without-timeout.md) in another. It now also considers the traffic on the library's sockets.

**Limit.** A black hole that begins while a pair uses direct transfers ends the job, where a native run would hang.

**An attempt to repeat the payload on TCP failed.** That needs the library to release both buffers, and `MPI_Cancel` is the only call that asks for it. A native program tried that behind a socket filter, under Open MPI 4.1.4 with `tcp`:

| Message | Send, 2 s after `MPI_Cancel` | Receive |
| --- | --- | --- |
| 40 kB | Had completed | Cancelled |
| 5 MB, filtered from its start | Pending | Pending |
| 50 MB, filtered after its first bytes | Pending | Pending |

So only a message below the eager limit could be saved, by a call that has lost data under libfabric. A buffer of Farlink's own in between would be safe, but that is the packet path, with its two copies.
A cut alone does not need either: a library that survives it retransmits, and the timeout allows for its backoff. One that loses the payload would have lost the same message in a native run.

**Tests.** `native_channel::library_that_delivers_nothing_only_delays_messages_and_finalize` and `direct_transfer_that_the_library_never_completes_fails_the_job` put a filter on the library's sockets.
The second also accepted a success, because fragments can replace the transfer on a busy machine. Its program now repeats the fault until a direct transfer meets it, and the job must fail.
