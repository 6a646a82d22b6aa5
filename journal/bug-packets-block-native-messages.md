# Under MPICH 5 with libfabric, a burst of packets blocked the program's native barrier

**Finder.** `native_channel::random_traffic_arrives_in_order`, repeated on loaded cores: one run hung. The cause below was a guess, which a dedicated case then confirmed, also for the last release.

**Symptom.** A rank had posted its receives, and waited in a site-local `MPI_Barrier`. Its peer started 500 short sends on `MPI_COMM_WORLD`, and entered the barrier. Neither left it.

**Cause.** libfabric's `tcp` provider keeps 64 messages without a receive (`FI_TCP_MAX_SAVED`), and then stops reading the connection. Natively each message would have met the program's
receive. As packets of the [native channel](native-channel.md) they had none, because a rank in a native call posts no more, and the barrier's message was behind them.

**Fix.** Each packet reports how many its source has taken from the library, and a pair has at most 32 others outstanding (`native/window.rs`). Further records wait at the sender, where they
share packets, and TCP takes over as for any record that is not acknowledged. The window also bounds what a library retains if it delivers nothing.

**Cost.** Four bytes in each packet, and one empty packet for each 16 of a one-way stream. If a sender computes after more than 32 packets, the others take TCP, some milliseconds later.

**Test.** `send_burst_before_native_call` in `native_channel::messages_complete_on_a_network`.
