# Under MPICH 5 and MVAPICH, a site of several hosts leaked its payload and never left `MPI_Finalize`

**Finder.** An independent, model-run test of the MPI layer, with default settings and no fault.

**Symptom.** A ring of `MPI_Sendrecv` delivered its messages, but each sender grew by about what it had sent, and all ranks then spun in finalize.

**Cause.** The [native channel](native-channel.md) received every packet with `MPI_ANY_SOURCE`. On the UCX module of these builds, such a receive can miss a message
that has arrived before it, also without Farlink. So a program without any wildcard depended on that defect. TCP repeated the records, which hid it, while
the native sends stayed incomplete and kept their packets. Finalize then waited for them without a limit. The tests had used only each library's shared memory.

**Fix.**

- Each receive names its source. A rank posts four for each [connected peer](bug-first-native-send-blocks.md), and one `MPI_Testsome` tests the oldest of each.
- The library gets [at most 32 packets](bug-packets-block-native-messages.md) that the peer has not taken. One that delivers nothing thus keeps 2 MiB for each peer.
- In finalize, each rank completes its peers' receives with four markers, and waits at most 5 s. That needs no barrier, synchronous send or message to itself.

A self-test of wildcards in `MPI_Init` was rejected: it would find only this defect, and leave these libraries without the channel.

**Cost.** Up to 256 KiB of receive buffers for each peer, instead of 512 KiB in all, and at most 256 peers. In three alternating runs on a busy machine, 8 bytes took 0.84 to 1.02 µs, against 0.86 to 1.23 before.

**Test.** `native_channel::messages_complete_on_a_network` and `random_traffic_arrives_in_order` run nine combinations of a library and a network transport.
MPICH 4.0.2 uses its UCX module over shared memory there: over UCX's TCP, its own finalize hung in 7 of 12 native runs.
