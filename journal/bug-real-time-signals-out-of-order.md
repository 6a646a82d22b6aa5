# Postponed real-time signals run out of order

**Found by** an independent, model-run test of the MPI layer.

**Symptom.** With bursts of 40 queued real-time signals during long allreduces, about 1,500 of 4,000 handlers ran after a later one. POSIX requires the order of sending for one signal number.

**Cause.** A [postponed signal](postponed-signals.md) was queued again, and so went behind the later ones in the kernel's queue. The 17th signal of a call also ran before the 16 stored ones.

By the code, it does not take more than 16: one stored signal and one that is pending in the kernel suffice.

**What failed.** Commit 830ceded kept a real-time signal stored, and gave the kernel a placeholder. Each delivery then ran the handler for the oldest signal of its number, and all 12,000 ran in order.
An independent, model-run test of that fix took the pending signals with `sigtimedwait` in its handler, or discarded them with `SIG_IGN`. That consumed placeholders, so signals were lost and repeated,
and every later handler got an old one. That is worse than a wrong order, so the commit is undone.

**Wrong guess:** that only the wrapper takes a signal out of the kernel's queue.

| Rejected, by reading | Reason |
| --- | --- |
| Block the number in the interrupted context | The stored signal would still be queued behind the blocked ones, and a signal for the process would [go to another thread](bug-signal-on-native-thread.md) |
| Take the pending signals out, and queue all again in order | A signal that arrives meanwhile lands between them |
| Call the stored handlers directly | That must imitate the action's mask, flags and stack, and loses the others if one handler jumps |

**Test.** `known_issue_real_time_signals_that_interrupt_a_send_run_out_of_order`.
