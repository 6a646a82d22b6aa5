# Postponed real-time signals ran out of order

**Found by** an independent, model-run test of the MPI layer.

**Symptom.** With bursts of 40 queued real-time signals during long allreduces, about 1,500 of 4,000 handlers ran after a later one. POSIX requires the order of sending for one signal number.

**Cause.** A [postponed signal](postponed-signals.md) was queued again, and so went behind the later ones in the kernel's queue. The 17th signal of a call also ran before the 16 stored ones.

**Wrong guess:** that it takes more than 16 signals, as the report said. One stored signal and one pending in the kernel suffice.

**Fix.** A real-time signal stays stored, and the kernel gets a placeholder. Whichever of them the kernel delivers, the handler gets the oldest signal of that number.

| Rejected, by reading | Reason |
| --- | --- |
| Block the number in the interrupted context | The stored signal would still be queued behind the blocked ones, and a signal for the process would [go to another thread](bug-signal-on-native-thread.md) |
| Call the stored handlers directly | That must imitate the action's mask, flags and stack, and loses the others if one handler jumps |

**Cost.** Two more system calls for each real-time signal on a thread that has called MPI. Other signals and MPI calls are unchanged.

**Limit.** Beyond 16 stored signals, a handler still runs within Farlink's code.

**Test.** `real_time_signals_that_interrupt_a_send_run_in_order`, with bursts of 2 to 40.
