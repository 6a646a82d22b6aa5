# Wrong values and lost sends that remain

Each of these gives another value than a user may expect, or drops a message. This entry says why each stays. None of the options was built; they are rejected by the argument given.

| Case | Option | What defeats it |
| --- | --- | --- |
| The members of a gather, scatter or all-to-all disagree on an empty block | Send empty blocks too | A sparse `MPI_Alltoallv` of 17,280 ranks would send 300 million messages instead of its few blocks, and open a connection for each pair of a site. The program is erroneous |
| | Compare a sum of hashes of all counts | It is a hidden allreduce, so the senders of a gather would wait for the link and for each other |
| Rust ranks disagree on the primitives of an element of the same length | Send a hash of the type | Programs of the last release may receive bytes as floats, or exchange with MPI ranks, whose messages have no such hash. A message may also be a prefix of the receiver's elements, or group its primitives differently, so the hash would have to cover the flattened sequence up to the message's length |
| | Compare the layouts that the byte-order conversion uses | They have only widths, so `f64` equals `u64`. An `Element` states nothing more, and a hand-written one may call itself bytes. The program breaks the documented rule, which MPI does not check either |
| Two Intel Fortran sites differ in `-fpscomp logicals` | Detect the option | [No symbol shows it](datatype-formats.md), and the value -2 is `.false.` under one setting and `.true.` under the other. One native job with both executables has the same error |
| | Refuse `LOGICAL` without `FARLINK_FORTRAN_TRUE` | That ends every job of two Intel Fortran sites that works today |
| A non-blocking allreduce whose user operation rounds differently at each site gives other bits in a rerun | A fixed rank folds | [It deadlocks correct programs](bug-allreduce-bits.md) |
| A rank skips finalize, and its last sends are lost | Flush them in an exit handler | The run has failed at every site by then, so a receiver could only use the message in a run that reports a failure. The brief promises delivery while both processes live, and `_exit` or a signal would skip the handler |
| A message of up to 64 KiB that nobody receives is only a warning | Fail the run | Native libraries buffer such a message, so programs that pass natively would fail. [Longer ones do fail](lost-messages.md). No receive gets a wrong value |

[One dimension name of XIOS 3](mpi-interposition.md#xios-3-across-sites) differed once, and did not in six later runs. It has had no further attempt.

**Tests.** `known_issue_mismatched_empty_block_succeeds`, `known_issue_other_primitives_of_the_same_length_are_received` and `known_issue_logical_between_two_unknown_compilers_is_misread`. `unreceived::*` and `outcome::*` assert the last two rows as documented behavior.
