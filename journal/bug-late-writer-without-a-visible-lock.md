# A late writer without a visible lock coupled two attempts

**Found by** a model's reading of the manual, which listed it as a limit. Two cases with real processes then showed it: attempt 3 read the files of two attempts, and both sites exited with 0.

**Symptom.** A rank outlives attempt 1, and overwrites attempt 2's first checkpoint. `launch` used that checkpoint if the rank's lock was not there when attempt 2 began:

- Each node has a copy of the secret, or local locks.
- The file system has evicted the silent node, and the batch system has ended the attempt before `rank_timeout`. The defaults give that order: 90 s for NFS, 5 min for Slurm, and 10 min.
- The next attempt belongs to another launch, as after status 76, which forgot the silence.

**Cause.** The absence of a lock counted as the end of a rank, although nothing had shown that a living rank would have one.

**Fix.** The record says from the start of each attempt that its ranks may survive (`EndEvidence`), and only evidence changes that. So a killed launch leaves the safe state.

| Doubt | Evidence |
| --- | --- |
| The lock is invisible | Each rank locks its own byte, and `launch` has seen every one while the ranks ran |
| It was dropped before the end of the attempt | The relays report the longest silence of any rank of the site. It was below 10 s when the run ended, the shortest lease that Linux's NFS server accepts |
| It was dropped between the attempt and the restart | The locks are tested within 1 s of the command's exit, and not only before the next attempt |
| It was dropped between two launches | Only a later checkpoint ends the [rule](late-writers.md#the-rule-of-launch) |

| Rejected | Why |
| --- | --- |
| `exec` refuses to start if it sees no lock of `launch` | It stops campaigns with a secret on each node, which the manual permits |
| An exit report of every rank as the evidence | Slurm kills `exec` with its rank, so most ordinary restarts would skip a checkpoint |
| Test every lock again and again, to see one vanish | Thousands of requests to the file server for each sweep. The relays already know the silence |

The first test of the eviction passed without the fix. The long silence had widened the window for leftovers, which hid the bug until the second attempt was made slower than that window.

**Cost.** With invisible locks, a second failure between the first two new checkpoints costs one interval more, and [extends the skipped range](bug-skipped-range-grows.md), which can stop a campaign. Each attempt makes one lock request for each rank, on a thread; that is not measured on a parallel file system.

**What stays open.** In each row, the harmless and the harmful execution give the same listings, locks and run logs.

| Harmful | Harmless | Why `launch` must continue |
| --- | --- | --- |
| An evicted rank overwrites the only new checkpoint of a successful attempt | The silent node is dead | A dead node never answers, so a model with one checkpoint in each allocation would never progress again |
| A survivor writes two more checkpoints without any message | It writes one | The same holds for any bound, and no checkpoint would be usable while a dead node keeps its lock |
| A writer that `exec` has not started, or an eviction while no launcher observes | There is none | The rule would apply after every failure, or every kill of a launcher, which [destroys matching checkpoints](checkpoint-rules.md#what-listings-of-numbers-cannot-decide) |

**Tests.** `late_writer_with_an_invisible_lock_is_not_read` and `late_writer_that_loses_its_lock_in_a_silence_is_not_read` with real processes, and the simulation's `survivors::*`.
