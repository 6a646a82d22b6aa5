# Collectives as dataflow over packed copies

## Problem

A tree that ignores sites crosses the link several times in a row, at 22.5 ms each. The Rust API and the MPI layer need the same
algorithms; a failed member must not leave another waiting; and a non-blocking MPI collective must finish while a member is blocked
in a native call.

All times come from `examples/collective_benchmark.rs` on the emulated 10 Gbps, 45 ms link. Other work kept the 32 cores at a load
average of 70 to 180, so only large differences mean anything. Variants ran alternately.

## Decisions made by reasoning, without building the alternative

**Dataflow, not rounds.** A schedule is a graph of immutable values. Pieces overlap without any pipelining code, and a failure is a
value that follows the same edges. Every member runs the same planning code and keeps its own steps, so counting the messages for
each peer gives matching tags. The price is a packed copy of each buffer.

**Conversion in the executor, not in the relay.** A broadcast's root may pass one large element and the others many small ones.
Pieces must then be cut by byte count, often inside an element, which a relay could convert only with a rotated layout. Values in a
schedule are little-endian instead, and a big-endian rank converts its inputs, outputs and operands. Little-endian ranks pay nothing.

**Farlink's local path, not native collectives, inside a site.** A rank may start `MPI_Iallreduce` and then block in a site-local
`MPI_Barrier` whose other member waits for that allreduce first. The barrier cannot be turned into a polled `MPI_Ibarrier`, because
the two do not match. So another thread must forward data, and it may not call the native library. That also needs the predefined
operations in Rust. For user operations the non-blocking schedule sends all operands to the consumer, which reduces them when it
waits. The cost: local steps use shared memory or TCP rather than the site's interconnect.

**Context ids are a rank and a counter**, not a hash of the parent's id. They cannot collide, and a split carries them in the
allgather that it needs anyway.

## Measured

| Change | Without | With |
| --- | --- | --- |
| Up to 8 pieces through different leaders; 32 MiB allreduce, 16 + 16 ranks | 1,563, 1,260, 1,999 ms | 680, 904, 1,159 ms |
| Small all-to-all through leaders; 8 bytes, 16 + 16 ranks | 122, 120, 98 ms | 63, 69, 111 ms |
| Concatenating without a reference count for each part; 8-byte all-to-all, 480 + 480 ranks | 390, 546, 440 ms | 655, 217, 176 ms |

The last two are within the noise of one run. Aggregation is kept mainly because the direct form would create state for all 920,000
ordered pairs of 960 ranks.

On 22 otherwise idle cores the 32 MiB allreduce takes 416 ms, against a link floor of 50 ms. About half of the processor time is
page faults and `munmap`: each of the 32 ranks allocates its packed input, the received pieces, their concatenation and the result anew
in every call. Copies are 11%, the reduction 2% and TLS 1%. With `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`, which asks for huge pages,
it takes 256 ms (one run each).

| Change, on a busier machine | One alternating run | Three more |
| --- | --- | --- |
| Before | 592 ms | 858, 652, 494 ms |
| The result's pieces go to the caller's buffer without a concatenation | 523 ms | |
| `MADV_HUGEPAGE` for values from 2 MiB | 312 ms | 297, 361, 314 ms |

A pool of buffers was not built: it would keep three times the largest operand in every rank between calls. The processors
are now idle for half of the call, and a sixth of their busy time still clears pages. All eight pieces pass through packing,
reduction, the link and the broadcast at the same time, so these stages hardly overlap.

Every call uses new tags, which would expose state that the engines keep for each channel. Over 60,000 rounds of duplicate,
allreduce and barrier at 2 + 2 ranks, rank 0's anonymous memory was 3.5 MB after 10,000 rounds and 3.8 MB at the end.

## Wrong guesses

- *Failure notices are enough.* They pass every property test, in which all live members enter the call. With real relays, a rank
  learned of a revocation, never entered the barrier, and its neighbor waited forever: the local path does not see wide-area
  verdicts. The driver now abandons every pending operation after a verdict among the members.
- *`MPI_Reduce_local` can validate an operation.* It invokes the error handler of the world, or of `MPI_COMM_SELF` in MPICH 5,
  not that of the call's communicator. An empty allreduce on a private communicator does it now.
- *The native library is a reference for predefined operations.* MPICH 4.0.2 does not return 2^64 − 1 as the `MPI_MAX` of the
  `MPI_UINT64_T` values 1 and 2^64 − 1.

## Times of short collectives

Mean time of one call, with the range where there were three runs, over the emulated link of 10 Gbps and 45 ms round trip.
The one-way delay is 22.5 ms. The 16 + 16 figures are one run on 22 idle cores, or three on 32. **The machine limited the 480 + 480 runs**: other work
kept its 32 cores at a load average of 70 to 180.

| Call | 16 + 16 ranks | 480 + 480 ranks |
| --- | --- | --- |
| Barrier | 25 ms | 49–115 ms |
| Allreduce, 8 bytes | not measured | 44–97 ms |
| Allgather, 8 bytes a rank | 26 ms | 86–276 ms |
| All-to-all, 8 bytes a pair | 26 ms | 176–655 ms |

```sh
cargo build --release --bin farlink --example collective_benchmark
target/release/farlink run SCENARIO -- target/release/examples/collective_benchmark 1 4194304
```

The scenario needs only the two sites and the link.
