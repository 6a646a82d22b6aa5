# Under Hydra, another site lost the code of `MPI_Abort`

**Found by** an independent, model-run test of the MPI layer.

**Symptom.** A rank aborted with 7 while the other site computed. That site's `mpiexec` exited with 255 under Intel MPI in 9 of 9 runs, and with 9 under
MPICH 4 and 5 in 6 of 14.

**Cause.** The site's ranks exited with the code, the one that prints the cause first. Hydra then killed the others, and reported their signal.

**Fix.** Under Hydra, a rank writes the abort command on `PMI_FD` before it exits. Other launchers report the plain exit correctly.

**What failed.** The first version called the native abort from the watcher thread under every launcher. Open MPI then crashed in `opal_show_help`, because
the program's thread was in the same call, and the site exited with 139. The end of a site that has lost a rank had the same race, so only one thread now
enters the native abort. That part has no test of its own.

**Limit.** With `-pmi-port`, Hydra sets no `PMI_FD`, and the ranks exit as before.

**Cost.** None measured.

**Test.** `failures::other_site_exits_with_the_abort_code`. Without the fix it failed under Intel MPI, MPICH 5 and MVAPICH, and passed under MPICH 4.

## Intel MPI's `mpiexec` died of SIGPIPE

That test failed once in CI with status 141, and in none of 696 repeats.

**Cause,** from `strace`. Intel's proxy reports an abort to `mpiexec`, kills the ranks, and exits as soon as their output has ended, 12 ms later in the trace. `mpiexec` answers the report with a command to
send SIGKILL, and gets SIGPIPE if the proxy is gone. With each of its writes delayed by 100 ms, the status was 141 after one abort command, after two, and after a native `MPI_Abort` without Farlink.

**Wrong guess.** That the abort commands of several ranks collide. One suffices.

**Fix.** The signal observer that outlives the kill has the rank's output. Under Intel's Hydra it now stays for 1 s, and so does the proxy. A launch that Hydra kills ends that much later.

**Open.** A longer stall of `mpiexec` still gives 141. No process of a rank can see that the answer has arrived. With SIGPIPE ignored for `mpiexec`, as by `trap '' PIPE`, the status was 7.

**Tests.** `short_stall_of_the_launcher_keeps_the_abort_code`, which gave 141 at both sites before, and `known_issue_long_stall_of_the_launcher_replaces_the_abort_code`.
