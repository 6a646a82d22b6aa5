# A launch fails unless its ranks have finalized

**Problem.** `exec` passed on its program's status, and that was 0 in three failed runs on real processes: a rank returned from `main` after a send of
32 MiB, which was lost; a model crashed behind `sh -c './model; echo copied'`; and a program under `MPI_ERRORS_RETURN` ignored the loss of its relays. In the last two, both
sites exited 0, so a chain with `afterok` would have started its next segment. An [earlier entry](bug-advice-for-rust-ranks.md) had kept that, because a launcher kills
the other ranks at the first nonzero exit, and they may be writing checkpoints.

## What `exec` knows

The lock file of a rank said only whether its *last* program had finalized. It is found by its path, and written at the very end. That sufficed for a report that
relays can ignore, but not for an exit status: a full disk, or a cleaner of `/tmp` in a week-long run, would fail a good run, and a second program of a script would hide the crash of the first.
So each rank has a record of 16 bytes, which it first writes before the join and then overwrites through an open descriptor. One file serves all ranks of an `exec`, because `-n` may start more ranks than it has descriptors.

A run counts as failed if it has a verdict. `UnreceivedMessages` and `PeerFinalized` from Rust's `finalize_job` are therefore left to the program, like the [warning under MPI](lost-messages.md).

## When the launcher sees it

| Option | Result |
| --- | --- |
| Exit 1 at once | Not built: it kills the checkpoints |
| Wait for a fixed time | Not built: each failed run holds its nodes for `failure_timeout`, 10 minutes by default |
| The rank waits in `exit`, and asks the local path | Not built: after a crash there is no rank, and after finalize no local path |
| Supervisors connect to each other | Not built: a listener and a contact table for each of 15,000 supervisors, only for this |
| **Supervisors ask the relays which ranks have ended** | Built. Relays get the exit reports anyway |

Each waiting supervisor repeats its request once a second, or less often at a site with over 500 ranks. The request itself says that its rank has ended, so a restarted relay has the answer again after one round.
The wait ends after `failure_timeout`, the grace period and 3 s, by when an MPI site that has lost a rank has ended by itself. Signals do not end it: one that asks the other ranks for a checkpoint reaches the waiting supervisor too.

**Cost.** With every relay of the site dead, a launch of several ranks ends only at that bound. A checkpoint that lasts longer than the bound after another rank's exit with 0 is now killed. An exit with a nonzero status and without finalize makes one more request to each relay.

## What failed

- The first version always ended its wait with 1. With one rank at 0 and a later one at 6, MPICH's `mpiexec` then exited 7: Hydra combines statuses by a bitwise or. The request now carries the status, and waiting supervisors adopt it.
  If the rank with 6 has not finalized, Hydra kills the waiting supervisor, and sometimes reports 9, as it did in 2 of 60 native runs.
- Several tests imitated a rank by removing its join marker. To treat a rank without a record as successful would have kept them unchanged, but would also pass a script that cleans `$TMPDIR` after a program that never joined.

## The code of an abort

A peer can pass on the failure of a collective before the abort's verdict arrives. Such a rank [waited 1.7 s in `exit`](bug-exit-before-the-verdict-of-an-abort.md), and after a later verdict its own status replaced the code.
The relays' answer has the code, so that wait is gone. The code replaces a nonzero status only if an MPI call had returned a failure: otherwise the abort may be a reaction to that very exit.
A rank that knows of the abort still waits in `exit`, so that no launcher sees it leave within the grace period.

That wait flushed with `fcloseall`, which takes each stream's lock since glibc 2.38, and so blocks behind a thread that reads. It now walks the list of streams, and flushes those with pending output without their locks.
The test gives its program the newer `fcloseall`, because Debian 12 has glibc 2.36.

## The abort command under Slurm

Within MPICH's finalize, Farlink writes the abort command on `PMI_FD` itself, and did so in PMI-1. With Intel MPI and Slurm's `libpmi2`, `slurmstepd` read a length of 0, answered as to a finalize, and the step with a stopped rank never ended.
Nothing shows which version the client has chosen, and no command is valid in both. So Slurm gets PMI-2, and then PMI-1. A PMI-1 server logs three error lines for the first.

The fix at first had no effect, because Intel MPI sets `MPI_LOCALRANKID` under any launcher, and Farlink took that for Hydra. It now reads the variable when it is loaded.
The PMI-2 clients of MPICH 5 and MVAPICH failed in `MPI_Init` under Slurm 22.05, so they are untested. `scancel` was rejected as the means, because a container need not have it.

**Tests.** `outcome::*`, `successful_second_run_of_a_script_does_not_hide_the_crash_of_the_first`, `exit_before_a_late_verdict_leaves_the_abort_code`, `exit_after_an_abort_flushes_streams_while_a_thread_reads_one`,
and the batch cases `slurm_failed_run`, `slurm_pmi2_failed_run`, `slurm_pmi1_abort` and `slurm_pmi2_abort`.

## The waits of `exec`

When `exec` reports a rank's end, it waits at most 2 s for a relay that does not answer.

A launcher may kill the other ranks at the first nonzero exit. So where `exec` replaces a status under a launcher, it first
waits until the site's other ranks have ended. It learns of those ranks from the site's relays, so without any it waits for its [whole limit](../docs/commands.md#exit-status).

`exec` ignores signals during that wait. With `-n`, the first nonzero status of a program counts. Under a launcher and before the join, a signal that ends the program ends `exec` too, so that the launcher sees a crash.
After a failed `MPI_Finalize`, that wait [can last for `checkpoint_timeout`](bug-exec-ends-a-checkpoint-early.md). MPICH's `mpiexec` [needs help](bug-hydra-status-after-a-signal.md) to keep a status after a signal.
