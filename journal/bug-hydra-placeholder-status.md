# A test of exit statuses met a race in MPICH's launcher

**Found by** a whole run of CI on a busy machine. In `later_nonzero_status_of_a_program_is_that_of_its_launch`, the site whose ranks exit without finalize ended with 1 instead of 6, and Hydra printed `Hangup (signal 1)`.

**Cause.** When the PMI socket of an unfinalized process closes, Hydra's proxy stores the wait status 1 as a placeholder (`pmip_cb.c` of MPICH 4.0.2). If it has reaped that process already, the placeholder replaces the real status.
Without Farlink, four ranks of which three return 6 without finalize gave 6 in 228 of 300 runs, 0 in 53, 9 in 18, and this 1 in one.

**Wrong guess.** That a signal observer keeps the PMI socket open after `exec` has exited. `exec` reaps its observers first.

**Fix.** The test was wrong, and accepts that 1 only together with Hydra's line. An exit of `exec` with 1, which is the bug that it guards against, prints no signal and still fails it. So does a status of 0.
