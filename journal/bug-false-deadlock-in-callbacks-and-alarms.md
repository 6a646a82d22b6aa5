# `deadlock_timeout` failed two correct programs

**Finder.** Two independent, model-run tests: of campaigns, and of outside programs.

| Symptom | Cause | Fix |
| --- | --- | --- |
| An attribute's copy callback worked for 25 s in an `MPI_Comm_dup` across sites | The whole call counted as a wait for other ranks | The native duplication counts as work. It starts only after every member has entered, so a missing member is still reported |
| A thread waited on a semaphore that the handler of `SIGALRM` posts | A thread without a timeout counted as parked until another wakes it | No thread counts as parked while `alarm` or `setitimer(ITIMER_REAL)` is armed |

**Cost.** A rank with an armed alarm and an idle thread is never reported as blocked.

**Limit.** Timers of `timer_create`, and signals from other processes, are not considered.

**Tests.** `deadlock_timeout::long_copy_callback_is_no_deadlock` and `thread_that_waits_for_an_alarm_is_no_deadlock`.
