# `MPI_Recv` succeeded with a half-written buffer when its sender died

**Finder.** An independent, model-run test of the MPI layer, on the day on which direct transfers were restored. No release had it.

**Symptom.** Under MPICH 5.0.2 with UCX, a sender of 16 MB was killed. In 7 of 8 runs the receive succeeded with stale pages, and values derived from them reached the other site.

**Cause.** That library completes a receive with success and the full count if its read of the sender's memory fails, also without Farlink. The [native channel](native-channel.md) took the completion as proof of delivery.

**Fix.** A direct receive completes only with the expected length and a confirmation of its sender (`protocol/direct_transfer.rs`). The sender writes one when its native send completes.
That needs an MPI call, so at its next tick the receiver also asks by TCP, which the sender's progress thread answers: a process that lives after the read has not died during it.
With only the first, a receive would last as long as its sender computes. With only the second, each message would cost a round trip of TCP.

**Cost.** One short message for each direct one, and up to 2 ms if the sender computes.

**Limit.** A library that reports a failed transfer as a success to two live ranks still gives wrong data, as in a native run. None was seen to.

**Test.** `native_channel::direct_receive_from_a_dead_sender_gives_no_wrong_data`.
