# Sites got different results from one allreduce

**Found by** three independent, model-run tests: of the MPI layer, of the Rust API, and of mixed byte orders.

**Symptom.** Between s390x and x86-64, a user operation differed in 84 of 1,000 results, and the sum of both infinities had another sign
bit. `MPI_MAX` on a type from `MPI_Type_create_f90_real` dropped NaN, differently under each library.

**Cause.** Each site folds the partial results itself, to save a crossing. That assumes one function at every site. Compilers fuse
multiplications on one processor and not on another, IEEE 754 leaves the bits of a NaN open, and Farlink had kernels only for named types.

**Fix.**
- Farlink's own sums and products select the bits of a NaN themselves (`PortableFloat`), and cover the `f90` types. They keep one crossing.
- Any other operation is folded at one site, which sends the result on.
- In a non-blocking call such an operation runs only while its rank waits. A fixed folding rank would deadlock a correct program in which
  that rank is in a native call, and waits for a rank that waits for the result. So each waiting rank offers its result, and the group's first
  member, on its background thread, selects the first offer and broadcasts it.

Comparing executables or processors to keep one crossing was rejected: a C library selects its mathematical functions at run time.

**Cost.** With such an operation a blocking allreduce has two one-way delays instead of one, and a non-blocking one up to four; counted from
the schedule, not timed. If the ranks' functions differ, a non-blocking rerun may select another rank's bits. Without running the program's
function on another thread, no design has equal bits, repeatable bits and no deadlock together.

**Tests.** `all_reduce_gives_equal_bits_although_each_rank_has_another_function` (`farlink-collective`),
`all_reduce_gives_equal_bits_although_the_sites_compute_differently` (`farlink`), and `libraries::reduction_bits` (MPI).
