# The native channel

## Problem

One matcher must see every message of a spanning communicator, so its site-local messages took Farlink's own connections: TCP
between hosts. A model that exchanges halos on `MPI_COMM_WORLD` lost its interconnect.

No interconnect was at hand. In all figures, **each rank is in a network namespace of its own behind TCP of 1 Gbps, and the native library's shared
memory stands for the interconnect** (`tests/site_paths/benchmark`, Open MPI 4.1.4 with `ob1`, 8 reserved cores of a busy virtual machine).
Before the channel, 8 bytes took 9 µs against 0.53, 1 MiB took 52 times the native time, and a halo of 1 MiB between steps of 5 ms took 3.8 times.

## Constraints

- Only the program's threads may call the library, and only inside Farlink's calls.
- MPI requires a posted receive to complete its send while the receiver is blocked in any other call, also a native one.
- A native send cannot be cancelled, and cancelled receives and probes have lost data under libfabric.

## Decisions

| Choice | Rejected without building | Reason |
| --- | --- | --- |
| Messages and their credit are numbered records, which take packets or TCP. Probes and notices stay on TCP, without numbers | One byte stream over both | Each probe would pull all earlier payload onto TCP, and native answers would hide a cut. The record layer is also sans-IO, so the simulation runs it |
| Eight wildcard receives for all peers | Named receives for each busy peer | Memory and polling are independent of the peers, and a pair needs no setup. The numbers restore the order |
| The receiver starts its native receive, and then requests the payload | The sender starts its native send with the envelope | That saves a round trip, but if the receiver is blocked natively the send must complete by TCP while the library still owns the program's buffer |
| A sender that cannot call the library sends fragments, and later an empty message for the native receive | Offers only from a rank that is blocked on that request | Every Wait and Test function would have to promise not to return. An empty message writes nothing, so the buffer may return to the program before it |
| The sender reports unacknowledged records and its need. The receiver decides, from its tracked calls | Repeat on TCP after 2 ms | Every halo to a rank that computes would be sent twice |
| A direct message is not stored for 16 ms, unless the rank is blocked natively or in a blocking send | Store after 2 ms, as other messages | A neighbor that is one step ahead would cause three copies, and TCP once the receiver computes |

Collectives use only packets. Their buffers return to the program when any member fails, while the transfer between two healthy ranks
would continue, and their background thread cannot complete a native request.

When a peer fails, a direct transfer stays pending in the library. The program gets its error after 100 ms of polling, in which the library
writes what it still holds. Finalize completes every native operation: a synchronous empty message to each peer, a non-blocking barrier,
and then one message of the rank to itself for each wildcard receive.
