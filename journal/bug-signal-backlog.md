# A backlog of real-time signals stalled a rank

**Found by** an independent, model-run test of postponed signals, as a lead: a job with 18,000 queued signals had not ended after 15 s.

**Symptom.** With 18,000 pending signals of three numbers inside one send, the rank spent 13.9 CPU-seconds in that call. The job failed under a `failure_timeout` of 3 s.

**Cause.** A thread [stores 16 signals](postponed-signals.md). For the next one, it queued those again and ran one handler. The kernel's backlog then refilled the table, so 192,032 signals were queued again.
The kernel searches its queue for each delivery, and the thread held its connection meanwhile.

**Fix.** A signal that finds the table full runs at once, like a profiler's, and the stored ones stay until the call returns or pauses. The same run takes 0.5 CPU-seconds and succeeds (one run each, on a busy machine).

**Rejected, and not built.** Ending the postponement for the rest of the call would let a long handler interrupt a lock after the backlog has gone.

**Cost.** The 16 stored handlers run after the whole backlog, also if they have other numbers. [The order within a number](bug-real-time-signals-out-of-order.md) was already wrong. A long handler beyond the 16th still runs inside the call.

**Wrong guess:** that the finder's program shows it each time. One rerun took as long as a native run, so the backlog must arrive inside Farlink's code.

**Test.** `backlog_of_real_time_signals_is_not_queued_again` counts the system calls: 16 for 600 signals, and 6,432 without the fix.
