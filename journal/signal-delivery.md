# Delivering each signal to a rank once

## Problem

A model writes its checkpoint on the signal that precedes a time limit. `farlink exec` stands between the launcher and the
model, and launchers differ in whom they signal:

| Recipients | Launchers |
| --- | --- |
| The process group | Open MPI, MPICH's Hydra, Slurm's `proctrack/pgid`, a terminal |
| Every process, one by one | Slurm's `proctrack/linuxproc` |
| Only the direct child | Slurm's `proctrack/cgroup`, Open MPI with `odls_base_signal_direct_children_only` |

`exec` assumed the first row and forwarded nothing, so under the third the model never got its signal. It also handled only seven
signals: SIGALRM ended `exec`, and with it the model. The tests used the first two rows. A signal does not say who else got it.

## Options

| Option | Result |
| --- | --- |
| Forward always | Twice under the first two rows. Many programs take a second SIGTERM as an order to stop at once |
| Forward always, with the model in its own process group | Twice under the second row; SIGSTOP for the group and terminal input no longer reach the model |
| Choose by the launcher's variables | Slurm is in all three rows, by a setting that its tasks' environment does not show |
| The model replaces `exec`, and the supervisor runs beside it | Prototyped; see below |
| The same, with the supervisor as the model's tracer, which holds back its exit | Excludes debuggers and LeakSanitizer, and Yama restricts it |
| **A witness process shows whether the signal went further** | Chosen |

Only the fourth and the last were built.

### The supervisor beside the model

Signals are then exactly native, with no timing. But the launcher sees the model's exit at the same moment as the supervisor, and
may kill the supervisor before it has told the relays. The other sites then wait for `failure_timeout`, 10 minutes by default.
The prototype was a forked process that waited on a pidfd, and then wrote the time every millisecond:

| Launcher | Life of the supervisor after the model's end |
| --- | --- |
| Slurm 22.05, `proctrack/pgid` | Under 1 ms in 5 of 5 runs; in 2 it never woke |
| Slurm 22.05, `proctrack/linuxproc` | Not killed (5 runs): the plugin loses track of orphans |
| Open MPI 4.1.4; MPICH 4.0.2 | Not killed within 0.5 s (5 runs; 2 runs) |

A supervisor could leave a process group, but not a control group. A process that is not the parent also cannot read the exit
status on the kernels of current clusters, and cannot turn the status 0 of a program that never joined into a failure.

### The witness

The supervisor forks one more child, in the same process group, which blocks every signal and sleeps. Under the first two rows it
gets what the model gets. 0.5 s after a signal, the supervisor asks whether the witness has it pending, and forwards it if not.

- The delay is for a sender that signals one process after another. A sender that stalls for longer between the supervisor and the
  witness causes a duplicate, never a loss. Signals that reach the model directly are not delayed.
- The supervisor asks, instead of waiting for a report, so a witness that is short of processor time causes no duplicate.
- Instances of one signal are pending as one. So an answer also covers the instances that arrive within 0.5 s after it, and a
  signal for `exec` alone merges with the same signal for the group less than a second earlier.
- The witness changes its name. Otherwise `pkill farlink` would signal it and the supervisor, and the model would get nothing.
- A wrapper such as `timeout` starts its own process group, which the launcher's signal misses. The supervisor forwards to that
  group also what the witness has, unless a second witness, in a group of its own, shows the second row.
- SIGSTOP for `exec` alone cannot be forwarded. SIGKILL reaches the model as its parent-death signal, or
  [from the second witness](bug-rank-outlives-exec.md).

Slurm 22.05 refuses its cgroup v2 plugin on the test machine, which mounts both versions. The third row is therefore tested with
Open MPI's option, and by signaling `exec` directly.

## The signal observers

The program gets each signal once, whether the launcher sends it to the process group, to the session, to every process, or only to `exec`,
as Slurm's `proctrack/cgroup` does. In the last case `exec` forwards it after 0.5 s; three more children of `exec`, named `signal_observer`,
tell the cases apart. SIGSTOP cannot be forwarded. If `exec` is killed, so are its ranks, also those that a script has started.
A signal observer in a session of its own then reports those that had joined, unless it is killed too.
If a signal ends only the script, `exec` forwards it to the rank, and waits for that rank.
