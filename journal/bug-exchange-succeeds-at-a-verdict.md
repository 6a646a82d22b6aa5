# An exchange whose send a verdict fails can return `MPI_SUCCESS` (open)

**Found by** an independent, model-run test of the fix for [exchanges](bug-exchange-waits-after-verdict.md), of which it is a regression.

**Symptom.** Under MPICH 5, a rank polled an `MPI_Isendrecv` from `MPI_PROC_NULL` with 4 MiB for the other site, and all relays were killed. At the verdict, the request completed with `MPI_SUCCESS`
in 5 of 8 runs, and in 0 of 6 before that fix. The message was never delivered. A blocking `MPI_Sendrecv` failed correctly in 11 of 11 runs.

**Cause.** The runtime publishes `verdict_count` before it completes the sends that the verdict fails. In between, the exchange takes its pending send for buffered, without asking whether the verdict covers the destination.

**Left to try.** No fix was tried. The exchange could copy its send only if no verdict covers the destination.

**Test.** None, because the scheduler decides the race.
