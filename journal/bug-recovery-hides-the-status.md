# Open MPI's `mpirun --enable-recovery` exits with 0 after a failed run (open)

**Found by** a review of the tests for a list of known bugs.

**Symptom.** Every `exec` of a site exits with a nonzero status, and `mpirun` with 0. A native program that exits with 3 gives 0 too.

**Cause.** For a recoverable job, `proc_errors` in Open MPI 4.1's `errmgr_default_hnp.c` returns before it looks at the state of the process. That covers an exit status, a signal and `MPI_Abort`.

**Why no fix is possible in a rank.** Those three are all that a rank can tell its launcher.

| Option | Result |
| --- | --- |
| `MPI_Abort` | Tried: the status stays 0 |
| `exec` refuses the option, which it sees in `OMPI_MCA_orte_enable_recovery` | Its own status is ignored too, so a run that never started would exit with 0 |
| `exec` signals `mpirun` | It is an ancestor only on its own host, and the signal ends the ranks that the option is meant to keep |

`farlink launch` and `farlink status` take the outcome from the relays, so they are right under that option.

**Test.** `known_issue_launcher_with_recovery_exits_with_zero_after_an_abort`.
