# A redirection, or a kill of `exec`, still lost the status after a signal

**Found by** an independent, model-run test of [the first fix](bug-hydra-status-after-a-signal.md).

**Symptom.** After a signal for MPICH 4.0.2's `mpiexec`, a failed site of one rank exited with 0: in 10 of 16 runs behind `exec "$@" > log 2>&1`, in 14 of 14 behind `tee`, and in 6 of 8 when `exec` was killed.

**Cause.** The signal observer woke the proxy through its standard error, which was no longer the proxy's pipe. It also kept `tee`, and so the wrapper, alive until its own timeout. After a kill it did not wake the proxy at all.

**Fix.** The proxy's child inherits a second descriptor of each output pipe, which a redirection leaves open. The observer finds those in `/proc`, as the pipes that it can write and the proxy can only read, and
closes its other standard streams at once. It also wakes the proxy after a kill, if `exec` has asked it about a signal, which happens 0.5 s after that signal.

**Still open.** The status can be lost if a wrapper continues for over 2 s after `exec`, or both redirects the output and closes the other descriptors, or if `exec` is killed within those 0.5 s.
A wait without a limit was rejected: a wrapper that waits for all its descendants, such as `strace -f`, would hang.

**Tests.** `failed_launch_with_redirected_output_has_a_nonzero_status_after_a_signal_for_hydra`, `launch_whose_exec_is_killed_has_a_nonzero_status_after_a_signal_for_hydra`, and
`known_issue_slow_wrapper_loses_its_status_after_a_signal_for_hydra`.
