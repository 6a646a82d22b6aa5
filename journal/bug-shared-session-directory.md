# Tests shared Open MPI's session directory

**Found by** a whole run of CI on an overloaded machine. In the case `pbs` of `tests/batch_systems`, one site's `mpiexec` printed `orte_session_dir failed`.

**Cause.** Launchers of one user and host share `$TMPDIR/ompi.HOST.UID`. The first guess was that they fail when both create it, but Open MPI 4.1.4 tolerates `EEXIST`, and 160 starts in simultaneous groups of four all passed.
The failure is `ENOENT`: one launcher has created the directory, and the other removes it as empty before the first has created its own `pid.N` there. The CI log kept only the last lines of the message, so this rests on the reproduction.
With each `mkdir` delayed by 0.5 s and the second launcher started 0.6 to 1.6 s later, 11 of 24 pairs failed with that message. With an `orte_tmpdir_base` for each launcher, none of 24 did.

**Fix.** Each launcher that can run beside another has its own directory:

- The case `pbs`. A trace of `mkdir` showed that the setting reaches `mpiexec` through `qsub -V`. The other cases, campaigns included, start their ranks with `srun`, and the trace showed a directory for each job step.
- Every process that `tests/mpi_clients/launch.py` starts. Only the sites had their own before. A suite's concurrent native runs did not, and one that failed would have dropped its case from the comparison without a failure.
- The tests of `farlink check --program`, which initializes Open MPI as a singleton.

**Test.** None is added: the race is Open MPI's, and shows on demand only with the delays.
