# MPICH's `mpiexec` exited with 0 after a signal

**Found by** a review of the commits for a list of known bugs.

**Symptom.** After SIGTERM for `mpiexec`, the ranks died, the other site failed, and this site's launch exited with 0, so a successor with `afterok` would start. A native program under MPICH 4.0.2
gave status 0 in 10 of 12 runs, and in 4 of 12 behind a script that exits with 143.

**Cause.** Hydra's proxy (`pmip.c`) reaps at most one process for each event on a descriptor, until all output has ended. Then it reaps the rest. If it has ever forwarded a signal, even SIGUSR1 hours earlier, it
takes their statuses for 0. A process closes its descriptors just before it can be reaped, so the last one usually falls into the second loop. The current source keeps those statuses.

**Fix.** An `exec` that has had a signal under that proxy, and exits with a nonzero status, leaves its first signal observer behind. That process keeps standard error open, so the proxy stays in its first loop.
Once the proxy's child has ended, it causes one event every 20 ms until that child is reaped: it closes `PMI_FD`, then standard output, and then prints empty lines.

| Option | Why not |
| --- | --- |
| Send the PMI abort command | `mpiexec` then kills the ranks that write a checkpoint on other hosts. After a native finalize, the proxy has closed that socket |
| Wake the proxy with a signal | A proxy without that handler would die |
| Do it after every failure | The proxy would then also keep the signal of the ranks that it kills, and 9 would replace the program's status more often |

**Cost.** Such a launch ends 20 ms later, and at most 2 s. It can print empty lines. A wrapper outside `exec` that continues for over 2 s can still lose its own status.

**Test.** `failed_launch_has_a_nonzero_status_after_a_signal_for_hydra`. Its last mode has a rank that exits with 0 before the one that fails.
