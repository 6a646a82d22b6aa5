# A test's model saw its own signal one step late

**Found by** CI: `signal_by_any_route_is_no_finish` restarted from checkpoint 17, and expected 16. The outcomes and the lineage were right.

**Likely cause.** The model lets a child process send it SIGUSR1, and assumed that the handler had run when `system` returned. A signal for a process can go to any thread that does not block it, such as one of the MPI library,
and on busy cores that thread can run after the next step has begun. The failure was not reproduced.

**Fix.** The model waits for its handler. The test's signals, outcomes and expected checkpoints are unchanged.
