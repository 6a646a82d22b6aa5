# Which submissions form a run

## Problem

Any waiting submission of one site joined any waiting submission of the other. In a chain of batch jobs, atmosphere segment 1 waited,
ocean segment 1 failed at its start, and ocean segment 2 joined the atmosphere. Both exited 0, and `status` said `HEALTHY: finished`.
A model-run trial showed the same with mismatched restart files of MITgcm. `status` also gave the previous run's success for a later
submission: while its program had yet to call `MPI_Init`, when it had another secret, and for a moment after each failed start.

## Labels

| Option | Result |
| --- | --- |
| Relays compare the labels in the hellos | Not built. A restarted relay has no other site's label yet, so safety would depend on a race |
| The label is a part of the run id | Not built. Safe, but both sites wait for `join_timeout`, and neither can name the other label |
| Requests and proposals carry the label, and a leader echoes nothing beside another one | Chosen. A run needs the echo of every leader, so this holds for any number of sites, whatever the relays forget |

A leader compares only once its own site is complete, so the survivors of an old submission cannot fail a new one. It then *withdraws*:
it sends the cause to each process by incarnation, and ends when those have disconnected, after 0.25 to 5 s. A corrected submission has other incarnations, and is not affected.
A leader withdraws only after it has checked that no relay knows a run that it has echoed.

An empty label is refused: `--label "$STEP"` with an unset variable would otherwise remove the protection at both sites at once.

### A third site that connects late

With three sites started together, one missed the rejection in 3 of 10 tries: the other two had withdrawn before its first proposal. It then waited for `join_timeout`.

| Option | Result |
| --- | --- |
| Withdraw for longer | Not built. A program may read input for minutes before `MPI_Init`, and both sites would hold their nodes |
| A withdrawing leader reports the rejection with a cutoff | Not built. Leaders detect it at different times, so a late detection would fail a corrected submission |
| Relays derive it from the launches that they already exchange | Chosen. Nothing is stored, so a new submission of either site ends the rejection |

A relay tells its leader when the latest launches of two other sites have unequal labels, and have ended or been silent for 8 s. The cutoff is the earlier of their ends.
That alone would fail a corrected submission that starts while those two still exit, so the cutoff is also no later than the admission or the end of the site's first launch that overlapped both.
An unlabelled site then still printed only the first exit in 1 of 5 tries, so a site that a failed start fails anyway names the labels before the second has ended.
A leader does not pass this rejection on to other leaders, which may be corrected ones. A site launched after either end waits, as after any failed start.

## Without labels

A failed start has a *cutoff* time, and fails the submissions of other sites that were launched before it.

| Question | Wrong first guess | What holds |
| --- | --- | --- |
| Who has waited? | The ranks that are connected | A model may read input for minutes before `MPI_Init`, so the start of `exec` counts. A script that repeats its program after a failed join starts anew, or it would fail forever |
| Is the exit of a site that was failed in this way a failed start too? | Yes | It would fail the first site's next segment, and that the other's, through the whole chain. An exit of a launch that precedes a known cutoff sets no new one |
| Do the relays' reports suffice? | Yes | After a cut, the next submission's proposal can arrive first. So its leader, which has the failure from its own relays, rejects the older proposal |
| Which side compares the times? | The proposal carries the age of the failure | A delayed proposal would then fail a later submission. It carries the age of the launch instead, which a delay only shortens. Relays date a cutoff by lower bounds for the same reason |
| What if no exit is reported? | Nothing can be done | The first rank's `exec` reports its launch every second. Silence may be a cut, so it fails nobody, but the admission of a later launch of that site does |
| Is every early exit a failed start? | Yes | Failing the others for a mistyped duplicate would leave its original to join their next segment. An exit beside a complete or live earlier submission fails nobody |
| Is a script that fails after its run? | Yes, or never | Only for programs of the scripts that were in that run. Its cutoff is the end of the run |

No process can tell the resubmission of segment 1 from segment 2 if the other site is launched after the failure. That, concurrent submissions as
in a job array, and a restart of every relay that knows the failure, need labels.

The cutoff is as exact as the relays' knowledge. A test that killed a waiting submission and launched the other site in the same instant lost that race once, and now has labels.
The simulator's ranks have one only in a scenario that restarts a rank during the join, and so expects the other sites to outlive that. At first all had one,
which left the default untested, and hid that the checker called the new failure spurious: in 8 of 4,000 seeds, after a kill or an expired `join_timeout` at another site.
The checker's first rule for that accepted any earlier kill. It now also requires no label, no commit at either site, and a join that began no more than 3 s after the failure.
Counting every commit was too strict in 1 of 2,500 seeds: a process restarted after a run is a new submission, so only a commit during its join counts.

### Why no default can replace a label

`known_issue_unlabelled_submissions_of_different_segments_form_a_run` has the ocean fail at its start while the atmosphere is queued, and then take segment 2. In the harmless execution, the ocean's script reads
its restart files, and repeats segment 1. The command lines, the variables, the order and times of all processes and every frame up to the join are equal: only the model's own files differ.
The manual promises that the second joins, so any rule either keeps the bug or breaks that promise.

| Default | The correct job that it refuses |
| --- | --- |
| Count each site's submissions, and join only equal counts | Any resubmission after a mistake at one site, and every later run. A restart of the relays also loses the counts |
| A failed start also fails the other sites' next submission | The same, after that submission's time in the queue; and the two sites then fail each other in turn unless the relays remember all of it |
| Refuse a successor that Slurm had queued before the failure | A chain whose jobs find their segment from the restart files. It also misses a script that submits its successor when it ends |
| The index of a job array as the label | Arrays with different ranges, an array at only one site, or tasks that take their segment from a file |
| A digest of the command line or the inputs | Every coupled job, since the sites run different models |
| Require a label | Every single run. A constant label in the script would then restore the bug |

These were rejected by argument. `launch` has no such case, because it chooses the segment itself.

## `status`

- The stale success after a failed start was the relay's report cache, which was up to 200 ms old. A status request now refreshes it after any launch or exit:
  on loopback, the first `status` said `HEALTHY: finished` in 6 of 6 tries before, and in none of 6 after.
  The first test of unequal labels then showed `HEALTHY: joining`: a waiting rank counted as heard for 750 ms after its reported exit.
- Each relay withheld exits beside a silent run by its own knowledge, which a restart or a cut removed, and which hid a real failure after a power loss. Now relays always
  pass exits on, with the idle time of a run that may be alive. `status` says `STALLED`, and names the failed start beside it.
- `--label` at first kept every site's failed start. After unequal labels, a corrected submission was then `FAILED` until the other site started. It now omits a site whose latest launch has another label.
- An `exec` with another secret cannot report. Counting every failed authentication would turn a `status` with a wrong secret file into a failed start, and rustls's unbuffered
  server does not expose a server name to mark launches with. So `exec` sends a fixed plaintext notice. Anyone on the LAN can, so it changes only reports, and not beside a run.
- `--label` gave an earlier run for a reused label, because the relays keep only each site's latest launch, and discard it at the next run. A later launch now marks the ended runs of its label as *superseded*.
  The mark travels in the run's report and lives as long as the run, so it needs no history of launches with its own bound. `--label` then says `UNKNOWN`.
  The notice of another secret has no label, so it marks every ended run. A label in that notice would cross the LAN in plaintext.

## Ids of launches

Slurm keeps the job id at a requeue and numbers the steps from 0 again, so `SLURM_RESTART_COUNT` is now a part of the ids that derive from them. Under a port range, consecutive
launches of Hydra have one control port. Its other unique value is behind `PMI_FD`, which belongs to the program, so a Rust program of several ranks then needs `FARLINK_SUBMISSION`.

## Rejected

`abort_signal` stays unset in the examples. Its default action ends a model without a handler, which gains no checkpoint.

## Cost

A hello has about 20 bytes more, and the label. A running job's reports to other sites have no label. The first rank's `exec` has one thread and one handshake a second for each relay until it joins.

## The id of a submission under each launcher

| Source | Launcher | Id of the [submission](../docs/operations.md#submissions) |
| --- | --- | --- |
| `-n N` | None: `exec` starts ranks 0 to N − 1 | Random |
| `FARLINK_RANK` | Your own script | `FARLINK_SUBMISSION` |
| `OMPI_COMM_WORLD_RANK` | Open MPI | `OMPI_MCA_orte_precondition_transports` or `PMIX_NAMESPACE` |
| `PMI_RANK` | MPICH without `-pmi-port`, Intel MPI, `srun --mpi=pmi2` | The `--control-port` of `hydra_pmi_proxy`, `I_MPI_HYDRA_UUID`, `PALS_APID` or `PMI_JOBID` |
| `PALS_RANKID` | HPE PALS | `PALS_APID` |
| `SLURM_PROCID` | `srun` | `SLURM_JOB_ID`, `SLURM_STEP_ID` and `SLURM_RESTART_COUNT` |
| `PMIX_RANK` | Other PMIx launchers | `PMIX_NAMESPACE` |

The submission of an MPI program is its native `MPI_COMM_WORLD`. The last column is for Rust programs with several ranks at the site.

## Rare cases of labels and submissions

With unequal labels, a waiting site fails once its ranks are connected. So does a third site whose `exec` started before those two ended, unless one has been submitted again.

A submission that is killed without a report counts as failed once its site is submitted again. The failure of a duplicate fails no other site.

Without labels, no process can tell two segments apart if a site is still queued when the other's start fails, if several submissions of a site start together,
as in a job array, if the sites restart from different checkpoints, or if every relay that knows of the failure restarts. Those sites join, so use labels in every chain.

| When a site is submitted again | Outcome |
| --- | --- |
| Its job is running | The new ranks end with an error after 5 s |
| Its job is running, and its ranks are paused or cut off | Those keep their numbers for `failure_timeout`. The new ranks wait, and are refused when those return. The reservation ends with any declared failure, or when another site's processes are killed. If every site was paused when it was killed, restart all relays to end it |
| Its job has failed, and its ranks return from a pause | Those get their errors, and the new ranks wait until they have ended |
| Its first submission waits to join, and lacks a rank | Both wait. The first that has all of its ranks is admitted, and the other's ranks end with an error. If both become complete together, either may win |
| Its first submission waits to join, and is complete | The new ranks end with an error, after 5 to 15 s |

A restarted relay knows no run until its ranks return, and they then take their numbers from waiting processes. They lose them only if second
submissions of all sites have formed a run meanwhile. One relay that has seen the pause for a second, and has not restarted, prevents that.

## What a first rank echoes

A first rank echoes nothing beside another [label](../docs/operations.md#labels),
or without labels, across a failed start that the relays report; it then passes the cause on and fails. A first rank that misses the announcement learns
it from the relays, even if a rank has restarted since its echo. A relay attaches waiting ranks of only one
[submission](../docs/operations.md#submissions), changes it only for a complete one, and gives a rank's number to a member of a run before any other process.
