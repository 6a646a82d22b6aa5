# Pacing and pooling the pieces of a collective

## The problem

With [buffers in place](long-collectives.md), an allgatherv of 256 MiB still took 1.36 to 1.53 floors and an allreduce 1.74 to 2.15, and a rank grew by up to 353 MiB.

All figures are from 4 + 4 ranks, four relays and the emulator at 10 Gbps and 45 ms, on 16 reserved cores of a 32-core virtual machine whose other cores were compiling.
One executable gave 1.15 and 1.65 for the allgatherv in different minutes, so comparisons of separate runs misled. The variants below alternated call by call within one job.

## What traces showed

Some rank's first send of an allreduce came 95 to 110 ms after the start. Its peers had posted all their operands at once, and each receive that it posted first moved their data into new memory.

## Each change

Medians of seven or nine calls of 256 MiB, in floors. The two cells of a row differ only in that change.

| Change | Without | With | Outcome |
| --- | --- | --- | --- |
| A rank begins a piece of a reduction only within a window after its own oldest unfinished one | 2.11 | 1.90 | Kept. Windows of 6, 16 and 48 pieces gave 1.90, 1.86 and 1.82 |
| Outputs get non-temporal stores | Allreduce 1.90, allgatherv 1.40 | 1.76, 1.33 | Kept |
| Long sends across the link are read in place while the call waits for as many bytes | Allgatherv 1.41, alltoallv 1.04 | 1.33, 1.04 | Kept. Other sends are still copied, so that a root can return early |
| An allreduce in place copies a piece only at the sole member of a segment | 1.90 | 1.81 | Kept |
| Pieces of 240 KiB in pooled buffers, instead of 1 MiB from the allocator | 1.82 | 1.86 | No gain here. Kept, because it bounds the window's memory, and separate runs at 16 MiB went from 1.43–1.50 to 1.28–1.43 |
| A window of 1 MiB on the sends to each local peer, beside the window of pieces | 1.86 | 1.85 | Not restored |
| Reducing into the right operand's own buffer | 1.83 | 1.82 | Removed |
| An allgather's block leaves only from its owner | 1.28 | 1.33 | Removed |
| An allgather runs the steps of the rank's own site first | 1.33 | 1.33 | Removed |

Commit 905a6540 has the last three, and f3f54d09 removes them.

Two changes were measured apart. The benchmark sums integers, which hid that the [portable NaN](bug-allreduce-bits.md) made a sum of doubles three to four times as slow. Testing 16 results at once took a loop over
256 MiB in the cache from 31 ms or more to 10–20 ms; a cold branch for each element gained nothing. And the Rust API now uses its slices in place: an allreduce of 128 MiB with its check went from 368 and 315 ms to 310 and 254 ms.
It still fills a returned vector before the call.

## Wrong guesses

- That the copies of blocking sends were the main cost. Avoiding them gained 6%.
- The first window made piece `p` wait only for piece `p` − 16. Leaders rotate with a period of four, so a rank that was a leaf in one piece was one in that whole chain, and still ran ahead. Pieces are now released in order; the worst call went from 2.33 to 1.93.
- Pieces of 256 KiB and a trailer took pooled buffers of 512 KiB.

## A bug that this exposed

With more pieces, a call among two sites takes two call indexes. A member that passed `MPI_PROC_NULL` as the root took one, so the intercommunicator's next collective hung, in 4 of 500 generated programs. By the former
constants, that needed a group at five sites. The test is `member_without_a_part_takes_as_many_call_indexes_as_the_root`.

## The limit

The allreduce of 256 MiB takes 1.51 to 1.75 floors, against a target of 1.5. In a profile at 1.79, 13.3 of the 16 cores were busy: 6.3 in the ranks' own and local threads, 5.4 in their wide-area threads and the relays,
and 1.6 in the emulator. That is 5.6 core-seconds a call, or 1.48 floors on 16 cores. Copies were 38% of the ranks' own and local threads, and the reduction 12%: each rank writes 384 MiB to the rings and reads as much.
At 5 Gbps the same call took 1.12 to 1.31 floors, and the former code 1.10 to 1.21. No idle machine with more cores was measured. Left to try: reducing straight from the ring, and one shared copy of a result for a host's ranks.

## Two rows that already held

- The root of a gather of 7 × 256 MiB grew by 2 MiB, also when it entered 2 s late.
- Gathers and rearrangements of 2 GB with handshakes took 1.02 to 1.03 floors with 12 + 12 ranks, before these changes too. The program that had measured 1.4 to 1.6 was not kept, so `rearrangement.c` is a new one, in which every receiver sends all its handshakes at once.
