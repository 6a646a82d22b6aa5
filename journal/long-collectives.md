# Long collectives: buffers in place, and many pieces

## The problem

A collective packed each input, received into new vectors, concatenated the pieces and unpacked the result, all one after another. With 4 + 4
ranks at 10 Gbps and 45 ms, a broadcast of 256 MiB took 2.2 to 3.0 floors, an allgatherv 4.3 to 5.1, and a rank grew by up to 1 GiB. The eight pieces passed each
stage together, so the stages hardly overlapped.

## Options

| Option | Outcome |
| --- | --- |
| A pool for the packed copies | Not built. It removes page faults of later calls only, and keeps several operands resident |
| Pack and unpack piece by piece in the calling thread | Not built. It needs no shared access to the program's memory, but a window of packed pieces must cover the link's round trip, and a gather's blocks would have to be cut, which turns a length mismatch from an error into a wait |
| Values that refer to the program's memory | Chosen |

A value is now owned bytes or a range of the caller's memory. A receive whose value is an output goes straight there, and a rank forwards from there if the
datatype is contiguous. Three hazards shaped the rest:

- **A failed call returns before its sends end.** Letting them read zeros would give a peer wrong data under a valid trailer. Each borrowed send is copied when it is abandoned, and each receive discards.
- **An allreduce in place.** A result piece depends on the rank's own operand piece, so overwriting it looked safe. It is not: the only member of a site folds its piece while
  the send of that piece is still in progress. Each piece is therefore copied just before its use. Any other overlap copies the whole input.
- **Lengths that disagree.** A message of another length, such as a failure notice, is buffered instead.

The algorithms changed too: up to 256 pieces, the earliest step first, trees whose inner nodes move with the leader, a root that sends most pieces once, and allgather
blocks that leave from their owners. These were measured only together.

## Measured

Idle 32-core machine, three alternating runs of three calls, multiples of the floor at 256 MiB. The old code's first broadcast and allgatherv of one run, 8.1 and 11.6, are left out:
the link's rate estimate was still low. At 16 MiB that spoiled three of the nine runs, of both old and windowed code.

| Call | Before | In place | With a window on local sends |
| --- | --- | --- | --- |
| Broadcast | 2.16–2.95 | 1.04–1.12 | 1.08–1.28 |
| Allgatherv | 4.33–5.12 | 1.91–2.04 | 1.91–2.10 |
| Gatherv | 1.38–1.71 | 1.12–1.18 | 1.13–1.27 |
| Alltoallv | 1.43–1.63 | 1.06–1.15 | 1.06–1.18 |
| Allreduce | 3.25–3.77 | 2.42–2.58 | 2.47–2.76 |
| A rank's peak growth, before the reductions | 789–1,024 MiB | 81–90 MiB | 86–94 MiB |
| … with an allreduce | 805–1,024 MiB | 259–280 MiB | 107–108 MiB |

## The wrong guess

The allreduce stayed at 2.5. The local path sends in order, so the results of early pieces seemed to wait behind the later operands. A window of 1 MiB for each local peer
let early pieces pass. It saved memory and no time, and was removed; the commit "Limit the local sends of a collective" has it.

A trace of one rank on a busy machine shows two other costs. Posting 64 MiB across the link took 77 to 113 ms, because a blocking send is copied into new memory. And the last local
piece of an allgatherv arrived 200 ms after the last of those posts: each rank moves about 450 MiB in and out through the rings, on one thread. [A later entry](collective-pieces.md) continues from there.

## The algorithm of each operation

| Operation | Inside a site | Across the link |
| --- | --- | --- |
| Barrier, allreduce | Binomial trees to and from a leader | Each site's partial result, once to each other site |
| Reduce, reduce-scatter | A binomial tree to a leader | Each site's partial result, once to the site that needs it |
| Scan, exclusive scan | Recursive doubling | Each site's total, once to each later site |
| Broadcast, allgather | Binomial trees | The data, once to each other site |
| All-to-all with blocks up to 1 KiB, and 64 MiB in total | Binomial trees to and from a leader | One message for each pair of sites |
| Other all-to-all, gather, scatter, neighborhood | Direct | Direct; an empty block costs no message |

From 480 KiB, the data of a broadcast, allgather or reduction is cut into up to 1,024 pieces, which follow each other through these steps and
cross through different leaders. An allgather's block of 240 KiB or more leaves from its owner.

On an intercommunicator, the same algorithms run from each group to the other. There, a reduce-scatter sends the whole result
to each site.

## What crosses the link, and the rules of each call

| Operation | What crosses the link |
| --- | --- |
| Barrier, reductions, scans | Each site's partial result, once to each site that needs it |
| Broadcast, allgather | The data, once to each other site |
| All-to-all with blocks up to 1 KiB, and 64 MiB in total | One message for each pair of sites |
| Other all-to-all, gather, scatter, neighborhood | One message for each block that is not empty |

A buffer of 32 KiB or more is read and written in place. A rank needs additional memory for its `send_buffer` and for the pieces of a
reduction, up to about the length of its operand. An input that overlaps an output is copied first, as are the buffers of a big-endian rank in a
job of mixed byte order.

- A commutative operation is applied within each site, in a binary tree over the members, and then across the sites.
- Any other operation keeps rank order. It is applied within each run of consecutive ranks at one site, so a communicator
  that interleaves the sites sends one partial result for each run.
- Every operation, a user's too, runs in the default floating-point environment: rounding to nearest, subnormal numbers, and
  no traps. The mode of the calling thread has no effect, and is restored.
- The predefined minimum or maximum of 32-bit or 64-bit floating-point numbers is NaN if any operand is. A sum or product that is
  NaN has the payload of its first NaN operand, or else is the positive quiet NaN, on every processor.
- A user's operation, or one that the native MPI computes, such as on `long double`, may round differently at each site. One site
  therefore computes the result of an allreduce and sends it to the others, which costs a second one-way delay.
- A **non-blocking or persistent** allreduce with such an operation takes the result of the first rank that waits for it, because any
  given rank may be blocked elsewhere. That costs up to four one-way delays. All ranks get the same bits, but if their functions round
  differently, a rerun may get those of another rank.

If a member fails for another reason, such as a wrong length,
the members that depend on it fail with its message.

In a broadcast, allgather or reduction, a member that receives from one with another length fails. Members that disagree on the root or the order of calls, or whose lengths differ enough to select different
messages, may wait forever, as they would under a native MPI. An empty block of a gather, scatter or all-to-all is not compared.

- A constructor costs one one-way delay. `MPI_Intercomm_create` costs two, as does a split of an intercommunicator whose groups share a site.
- `reorder` has no effect on a topology.
- A background thread completes a non-blocking collective while the program computes or is blocked in a native call. The steps inside
  a site use Farlink's [local path](../docs/local-path.md), and not the native collectives.
- That thread computes the predefined operations on integers, `float`, `double`, their complex forms and their
  `MPI_MINLOC` pairs. A user operation, or one on `long double`, runs only inside the program's MPI calls. A **non-blocking
  or persistent** reduction with such an operation sends every operand to each rank that needs the result, which costs the
  communicator's size times the traffic and memory. The blocking form does not.
- A call whose send and receive buffers are the same memory is an error at an MPICH site, and works at an Open MPI site.
