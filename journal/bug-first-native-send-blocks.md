# Under libfabric, a receive lasted as long as its sender computed

**Finder.** An independent, model-run test of the MPI layer: 7 to 12 of 56 pairs stalled under Open MPI, MPICH 5 and Intel MPI.

**Symptom.** A rank sent its first 8 bytes to another host with `MPI_Isend`, and computed. The destination's `MPI_Recv` returned only at the sender's next MPI call.

**Cause.** The receiver answered the request for credit in a packet of the [native channel](native-channel.md). libfabric's first send to a peer, also `MPI_Isend`, spins until that
peer makes progress. The program itself would never have sent in that direction.

**Fix.** A pair uses TCP until both ranks have been in blocking calls at the same time (`protocol/pairing.rs`):

1. A rank that waits invites the peers to which it has written. The invitation holds while the wait lasts, and for at least 1 ms.
2. The peer accepts in a wait of its own, and sends an empty packet, which the inviter answers. Each wait lasts until its rank has the other's packet, and its own send is complete.
3. An inviter that is ready to return withdraws, and waits for the answer. The peer's progress thread gives it within a round trip of TCP. The next invitation needs twice the records, or 1,024 more.

The exchange also shows that the library works for this pair. The first peers of a rank need one record, and the nth needs n² / 16, so one all-to-all does not use up the 256.

| Rejected | Reason |
| --- | --- |
| Connect all pairs in `MPI_Init` | Quadratic in the size of the site |
| Answer a record from TCP on TCP, or send only to a peer that was seen polling | The peer may have left the library by then, and the other rank's first send still blocks |
| Connect only while the peer waits for the very message | A halo exchange sends before it waits, so it would never connect |
| The progress thread refuses an invitation after 4 ms | Ranks whose steps differ by more would never connect, and each attempt would cost 4 ms |

**Cost.** A wait that invites a computing peer lasts about 1 ms longer, a logarithmic number of times for each pair. A pair whose ranks only poll stays on TCP.

**Limit.** No exchange can guarantee the peer's presence. If the peer is paused or cut off, the wait ends after 1 s. Should that peer later read the invitation but not yet
the withdrawal behind it, its first send can still last until the inviter's next MPI call, as a native program's would.

**Test.** `native_channel::first_message_of_a_pair_needs_no_call_of_its_sender`, in which the sender makes no call until the receive has returned.
