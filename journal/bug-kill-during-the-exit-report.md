# After a signal, Hydra's kill could lose an exit report

**Found by** repeated runs of the test for [Hydra's status](bug-hydra-status-after-a-signal.md).

**Symptom.** After SIGTERM for one site's `mpiexec`, the other site learned of only one of two exits, and kept waiting. The test failed in 5 of 16 runs, each of six launches, with six at a time on four cores.

**Cause.** `exec` sends its report on threads, and Hydra kills it as soon as another `exec` exits. The signal observer then reports in its place, but by the code it did not in two cases:

- After a signal, `exec` revokes the rank's lock file while those threads run. The observer took a revoked file for a sent report.
- The fix of the status detached the observer before those threads had ended.

**Fix.** The observer also reports a rank whose record shows an unfinished run, and is detached only after the reports. Both changes were measured together: 0 of 42 runs failed.

**Test.** `failed_launch_has_a_nonzero_status_after_a_signal_for_hydra`, which meets the race only in some runs.
