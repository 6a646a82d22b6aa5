# An exchange whose send a verdict fails could return `MPI_SUCCESS`

**Found by** an independent, model-run test of the fix for [exchanges](bug-exchange-waits-after-verdict.md), of which it is a regression.

**Symptom.** Under MPICH 5, a rank polled an `MPI_Isendrecv` from `MPI_PROC_NULL` with 4 MiB for the other site, and all relays were killed. At the verdict, the request completed with `MPI_SUCCESS`
in 5 of 8 runs, and in 0 of 6 before that fix. The message was never delivered. A blocking `MPI_Sendrecv` failed correctly in 11 of 11 runs.

**Cause.** The runtime publishes `verdict_count` before it completes the sends that the verdict fails. In between, the exchange takes its pending send for buffered, without asking whether the verdict covers the destination.

**Fix.** The exchange copies its send only if a member of its communicator has failed, and its destination has not. Both checks take the engine's lock.
The first condition also restores the flow control among the survivors of an unrelated verdict, whose sender had grown to 1,969 MiB instead of 33.

**Wrong guess.** A check of the destination alone never fails, because a verdict must divide the group. The script then failed 12 of 12 runs.

**Tests.** `exchange_among_survivors_keeps_its_flow_control` shows the second bug. The race has none, because the scheduler decides it; the finder's script was run again.
