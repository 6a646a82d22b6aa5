# Restarting all sites together

## Problem

On 960 nodes, one dies between twice and forty times a week, and an allocation lasts 8 to 48 hours. Each such event ended every site, and both queued again.
In a model-run trial, a user's own restart protocol needed a whole MPI job to agree on two numbers. Its first version let two different programs join. It never learned the other
site's deadline, and saw status 1 for every cause. Labels refuse a mismatch, but do not find the match.

## Where the agreement runs

| Option | Result |
| --- | --- |
| The launchers form a run of their own, with one rank a site | Not built. It needs several runs on one relay, and a run fails for good after `failure_timeout`, which is just when the agreement is needed |
| A relay decides | Not built. It may restart at any time, and has no disk |
| **Each launcher repeats its whole state, and relays pass on the latest one** | Built. A relay needs one table of opaque notices, and any loss heals within a second |

No consensus protocol is needed, because ranks join only with equal labels. The attempt is a function of one offer of each site, and its label has their digest.
A site that starts alone therefore harms nothing. The second round, in which all proposals must be equal, only shows that no offer is a dead launcher's.
An outcome names the launchers to which it applies, so the next allocation ignores the last notices of the previous one.

## Which attempt wrote a checkpoint

The listing has only numbers. If checkpoint 40 is left at one site, and the next attempt starts from 20, the listing is the same whether that attempt rewrote all, a part or none of 40.

| Option | Result |
| --- | --- |
| Infer it from a later number, such as 60 | Wrong: 40 may have been written after a signal, at a step that the rerun skips |
| The listing names each writer | Not built. Restart files of real models do not record one |
| Watch the listing until 40 disappears | Not built. It loads the file system throughout a run, and usually misses the moment |
| **A number that precedes its attempt is never used; `--discard-checkpoints` regains it** | Built. Without that command, a second failure before 60 costs one more checkpoint interval |

The record is written once, before the command starts, and attributes every later number to that attempt. So no kill can come between a checkpoint and its entry.

A new campaign needs no option: it is the absence of every site's record. An `--adopt` option would stay in a job script, and disable the check in all later allocations.
One missing or outdated record is detected, because another site then has a checkpoint of an attempt that the record lacks. The loss of all records is only logged.

A listing that wrongly prints only 0, as with an unmounted file system, would have made the other site discard a week. The first defenses against that, described here and below, have been replaced by [three rules](checkpoint-rules.md).

## Signals

| Option | Result |
| --- | --- |
| Signal the site's launcher | Not built. A script around it dies of SIGUSR1, and each launcher forwards other signals, and some as a kill |
| Each `exec` polls the relays | Not built: 15,000 TLS handshakes for each poll |
| **The signal is a fact of the run log** | Built. The log already reaches every rank, and survives relays. It costs one byte in each status and heartbeat |

Every launcher requests the deadline's signal for every site, under one id, so a paused launcher loses no checkpoint, and a cut one needs no link.

## What failed

- **Too few nodes.** The first version waited for a failed start and then counted the nodes. On a Slurm 22.05 of five nodes, `srun --nodes=2` in a job with one node left
  did not fail, but waited. `launch` now compares the count with `--min-nodes` until the ranks have joined.
- **Ranks that outlive their attempt.** Slurm kills ranks together with their `exec`, so no failure was declared. Stopped ranks that resumed then dialed for as long as the test ran, 60 s.
  A launcher now tells its relays which attempt has ended.
- **A late checkpoint.** In 1 of the first 7,715 seeds with a duplicate launch and no working lock, a run combined two attempts. Each site now lists again just before it starts, and the lock is inherited by the command.
  A process that completes an old checkpoint after that remains invisible in a list of numbers, so the simulation excludes it for duplicates without locks. [Late writers](late-writers.md) has the general case.
- A cancellation just before the command's exit asked to end a command that was gone. The first seed found it.
- A lost link was blamed on the other site, because the link counted as working for as long as the shortest timeout lasts.

## A dead node

`rank_timeout` is the timeout of the local path alone. Its detector needs no relay, so a cut or the loss of all relays cannot be taken for a dead node. Shortening the relays' timeout for
single ranks was rejected for that reason: a rank that is unheard there may only have lost its gateways.

A site without a surviving rank took `failure_timeout`, two hours in the example. Its `launch` now applies `rank_timeout` to the heard times of its relays. That had been rejected for two reasons:

| Objection | Rule |
| --- | --- |
| The ranks may only have lost their gateways | Only time counts in which every relay of the site answers the launch without a gap of 3 s. A dead gateway beside a silent site still costs `failure_timeout` |
| Ranks behind a cut hear each other, and could write several checkpoints, whereas a late writer may write only one | Ranks that can write hold their lock. The launch ends its command, and reports the failure only once that lock is free, or after `failure_timeout` as before |

With `rank_timeout` at 30 s, the next first step ends 38.1 to 38.7 s after the pause of a whole site (`scripts/measure-restart FARLINK paused-site`, three concurrent runs of a development build on a busy machine).
Settled ranks do not count as silent, because a script may continue after them. A restarted relay may not know that they have settled, so it reports a silence only of ranks that it has heard of since its start.

Slurm does not share that timeout. With a node's `slurmd` paused too, the next `srun` was still waiting after 90 s: the old step keeps the processors of all its nodes until
`SlurmdTimeout`. At its default of 300 s, 16 failures would cost 0.8% of a week. The earlier tests had missed that, because they paused only ranks, or marked the node as down.
The command now gets the silent ranks, and the example starts an overlapping step on other nodes: 35.6 to 35.8 s after the pause, with a `rank_timeout` of 30 s.
Placement stays in the script, because `launch` does not know the site's launcher.

## Measurements

From the failure until the last site starts its next command. Real processes, 2 + 2 ranks, a development build, no added delay, and four cores of a busy machine.
A link adds one round trip, for the offers and the proposals.

| Failure | Launcher | Time | Of which the agreement |
| --- | --- | --- | --- |
| A rank is killed; five runs | Open MPI's `mpirun`, which ends after 1.1 s | 1.24 to 1.28 s | 0.15 to 0.18 s |
| Slurm ends one site's step, and the other site waits for `--grace-period`; two runs | `srun` | 3.4 s | 0.19 s, 0.30 s |
| A whole site is paused, and its launcher waits for `--grace-period`; one run, from the declared failure | MPICH's `mpiexec` | 3.6 s | 0.18 s |

The last two rows precede the declaration of an ended attempt, which fails the other site's ranks without that wait.
The default grace period of 3 s is what the target of 5 s leaves. A launcher that ignored SIGTERM added 10 s, so SIGKILL now follows after 0.5 s if
another attempt is due. Such a restart took 13.6 s, and now 4.0 to 4.1 s. With 1 s, the simulated one took 5.4 s, scripts included. Open MPI has not signaled its ranks by then, so SIGKILL also goes to the command's descendants.

Each of the two seeded tests passes 10,000 seeds (`FARLINK_CAMPAIGN_SEEDS`), and CI runs 300. They fail if origins are ignored, or if a site finishes without the others' reports.
They did not notice a leftover checkpoint that keeps its old origin, which matters only after an incomplete listing, so that has a scripted test.

## Found by an independent test

- **The late checkpoint was reachable with the example.** A rank that paused before it opened its partial file, and that its launcher could not kill, later renamed that file over
  the next attempt's checkpoint. Both sites then finished from mismatched checkpoints. Removing partial files covers only a pause after the open. Each attempt now has a directory, which it creates once.
- **A wrong listing deleted data.** If one site listed only 0 during the first attempt, the other discarded all its checkpoints: only those from which an attempt had started were protected.
  A discard now removes at most two.
- **The campaign fell back to the initial state**, after such a listing, and with the documented retention of three checkpoints: a leftover and a late writer made two new ones
  unusable, one site lacked the third, and the start checkpoint was deleted. No fixed count suffices, so the model must keep its start checkpoint, and every site stops before a start from 0 after progress.
  An option to permit that was rejected, like `--adopt`.
- **No site passed the label on.** The ranks joined without one, ignored the checkpoint, and the campaign ended as finished. Open MPI was the likely cause, so the label is also
  exported with the prefix `OMPI_`, which `mpirun` forwards. For other causes, relays list the labels of their runs, and an unlabelled one that begins during an attempt stops every site.
  Requiring a join for success was rejected, because a restarted relay forgets a short run. [That was wrong](bug-finished-without-evidence.md).
  If only one site lacks the label, no run forms, so relays also list the labels of submissions. Those explain a failed join and cancel nothing, because a submission may be unrelated.
- **A launch that reached only a relay without a link** heard the other sites through that relay's sibling, but was never heard, so its campaign could not start, restart or finish, although the ranks had a route.
  Relays now pass their own site's notices to their siblings too. Each relay still sends a notice once to each peer. A site without any link already ended with status 5 after `join_timeout`.
- **A lost last notice** held a finished launch for `failure_timeout`. It now exits once it has been linked to every site for 8 s, in which its own notice is repeated eight times.

## A script that loses its launcher's status

A later independent, model-run test of 48 campaigns found a false success. With `mpirun ... | tee log` or `mpirun ...; postprocess` at both sites, a rank was killed at step 20 of 200,
and both sites reported `finished`. `launch` had read the run's declared failure, but used it only to explain a failed command. With such a script at one site, the false success
also made a correct listing look wrong. A command that exits with 0 after a declared failure has now failed. The three reproductions restart, and end with the uninterrupted checksum.
A second test found the same after all relays had been down for longer than `failure_timeout`, since no run log then has the failure. So a success also needs a relay's report of a settled rank.
If all relays restart just after a finalize, before `launch` has asked them, the last segment is needlessly repeated.

## A wrong listing beside the first checkpoints

In an attempt from 0, no record showed progress. If one site then listed only 0 beside two checkpoints of another, that one discarded both, and the campaign started over: reproduced with real processes.
With a wrong path in the script and one checkpoint for each allocation, every allocation would have started from 0, and submitted its successor.

| Option | Result |
| --- | --- |
| Stop whenever only 0 is common and any site has a checkpoint | Not built. A kill during the first checkpoint gives the same listings, and must lead to a restart |
| Restart, but never discard the first checkpoint | Not built. The rerun overwrites it anyway, and its number stays unusable, so a model with one checkpoint for each launch never progresses |
| List again after a delay | Not built. No delay bounds an outage of a file system |
| **Record evidence that does not depend on the next listing** | Built, as `Progress` |

A site's record now says that it has listed a checkpoint during the attempt, or that its command has succeeded, with or without a signal. For the first, `launch` lists at intervals of a
sixteenth of the attempt's age until it sees one checkpoint: 92 listings in 30 minutes, and none in later attempts. That also covers wrong listings at all sites at once. Two checkpoints beside none stop
every site without any evidence, and so do three after a later common checkpoint. A first version of that rule stopped 5 of 5,000 seeds with correct listings, in which a signal's checkpoint closely followed the first regular one.
The record therefore has the signal too, which permits one more. Of 10,000 seeds with late writers, three still stop, and none combines checkpoints: such a writer adds a second checkpoint after a kill during the first. The example's script created a missing directory, and so printed 0 for an unmounted file system; it now fails.

The evidence is cleared before a discard, or a launch that is killed just after one would find its own listing wrong.

**Limit.** Two executions give equal observations: a kill during the first checkpoint, and a site whose only checkpoint no listing has ever shown. Both restart from 0, with a warning, which costs one
checkpoint interval. A script that never prints a checkpoint at any site shows only after a signal.

## What a silent node costs the week

The week's table has 36 s for each silent node, and 94 s for the checkpoint that is then not used. Neither was reduced.

| Term | Parts | Why it stays |
| --- | --- | --- |
| 36 s | `rank_timeout` of 30 s, `--grace-period` of 3 s, and about 3 s for the detection's slack, the kill, the agreement and the start | The target fixes the 30 s. All the rest is 98 s a week, or 0.016% |
| 94 s | A second failure between the first two new checkpoints costs one interval of 1,800 s, and a deadline before the first costs half of one | A dead node and a paused one give `launch` the same evidence: silence, and a lock that the file system drops after a time. [Each other proof](late-writers.md#options) fails for a paused node |

The second term is proportional to the square of the checkpoint interval: 1,500 s a week at 30 minutes, and 375 s at 15. The example's directories would make the rule unnecessary, but `launch` cannot verify that of a model,
and a wrong claim would combine checkpoints without an error. So no option turns the rule off.

## Why a leftover checkpoint is not used

`launch` cannot see whether the next attempt has overwritten a leftover checkpoint, so it never uses that number.
