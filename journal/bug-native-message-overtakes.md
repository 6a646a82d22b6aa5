# A probe or a cancellation missed a message that a native one had overtaken

**Found by** an independent, model-run test of the clients.

**Symptom.** A rank sent to a neighbor on `MPI_COMM_WORLD`, and then on a communicator of their site. The neighbor received the second message, and cancelled its receive of the first.
That succeeded in over 90% of the rounds, so the program lost the message. `MPI_Iprobe` missed it too, mostly with the native channel. MPI permits both, but no native run showed them, and Farlink promises the order.

**Cause.** The two messages take different paths. The first was still in its ring or packet, which a cancellation did not read, and a probe only in part.

**Fix.** A cancellation and a non-blocking probe first read the rings and the channel's packets, for up to 256 passes. They skip that while the program has made no native call since, and has no request on a spanning communicator.

**Cost.** A probe that finds nothing takes one more pass while such a request exists: 1.09 to 1.25 µs instead of 1.07 to 1.14, in three alternating runs on an overloaded machine.

**What remains.** The first message can still be at its sender, or in a TCP connection. With the communicators exchanged, it is in the native library, which Farlink cannot drain.
Only a round trip to each possible sender could show that, so every such probe would wait for ranks that compute or are paused. That has not been built.

**Tests.** `probes_and_cancellations_see_a_message_that_a_native_one_has_overtaken`, and `known_issue_probe_misses_a_message_in_transit_that_a_native_one_has_overtaken`.
