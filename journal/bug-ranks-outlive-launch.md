# Ranks behind `timeout` outlived their launch

**Found by** an independent, model-run test of campaigns.

**Symptom.** With `timeout 1h mpirun ...` in a script, the ranks ran on after their launch had ended. SIGHUP and SIGUSR1 killed `launch` without an outcome.

**Cause.** `launch` ended one process group, and `timeout` starts another.

**Fix.** The command has a session, which `launch` and its guard end. Ending every descendant was rejected, because the guard of a killed launch cannot find those.
SIGHUP cancels, and SIGUSR1 and SIGUSR2 begin the margin.

**Tests.** `ranks_in_another_process_group_end_with_their_launch` and `signal_by_any_route_is_no_finish`.
