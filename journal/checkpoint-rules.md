# Which checkpoints an attempt may give up

## Problem

Three independent, model-run tests found that `launch` mixed or destroyed checkpoints under plain use. Each earlier find had added a case: a protected checkpoint, a limit of two
for the discard, three kinds of recorded progress, and rules that applied only to checkpoint 0. The cases worked against each other. The limit of two skipped the discard, which left
partial files that the next attempt completed. The next version stopped instead, and so could not restart at all if one site wrote checkpoints more often than another.

The protection was also aimed at the wrong step. An attempt from 100 destroys 120 whether or not a discard runs, because the model overwrites it. Only the choice of the start can protect anything.

## The rules

1. **The discard always runs.** If it must not, the attempt must not start.
2. **The record has every checkpoint that the site has listed**, from listings beside the model and at the end of a launch. A start is refused if it precedes a checkpoint that all
   records have from one attempt, or one that no attempt has written. Records name their campaign.
3. **A listing that would give anything up is repeated first**, and a site offers the union. No site proposes until the offers agree or all are final.

One observation stays ambiguous: site A lists checkpoints that B never has. B may have been killed, may write less often, or may have a listing that is late or stuck.

| Evidence | Use |
| --- | --- |
| Time | Rule 3 waits as long as the attempt has run, since waiting longer costs more than the work at risk. The limits are 5 s and the 60 s for which NFS caches a directory by default |
| B's command has succeeded | No kill explains the gap, so every site stops |
| The number of A's checkpoints between two common ones | A lead of over twice that stops every site. With equal intervals, that is the former limit of two |
| A lag that B has made up before | Sites that exchange data less often than they write can be further apart. B counts its lag from A's notices, and the limit grows by that |
| B has never listed a checkpoint | Its script is unproven, so two at A stop every site, or three after a signal |

## Options that were rejected

| Option | Why not |
| --- | --- |
| No limit on the lead | A listing that is stuck, or has a wrong path from the start, would cost every checkpoint of the attempt |
| Always wait for late listings | It adds up to 60 s to every restart. That was a wrong choice: [three ways to mix attempts](bug-files-that-are-seen-late.md) followed from it, and `launch` now waits |
| Start beside a supplied checkpoint, and skip the discard | The model overwrites it when it gets there, and the partial files stay |
| An option that confirms a rollback | It would stay in the job script. Removal at every site is the confirmation: one stale listing cannot imitate it |
| Distrust the first new checkpoint after every failure, for sites without a discard command | A model that completes one checkpoint for each attempt would never progress |

## What failed

- Counting the lead between the checkpoints of two sites stopped one of 302 seeds with three sites, where the slowest sets the pace. It now counts between common ones.
- Treating every checkpoint that appears after the launch's last listing as supplied stopped healthy chains whose listing was a second late. The record is now sealed only if
  no successor follows, and by a second listing after 2 s.
- Counting the wait from the agreement added 60 s to a restart that had already waited 100 s for a lock. It now counts from the site's own exit.

An independent, model-run test of the first version found these:

| Find | Cause | Fix |
| --- | --- | --- |
| A leftover that was listed 12 s late was mixed if it was a launch's first checkpoint, or followed a killed launch | The site's interval was unknown, or only in memory | The record has the longest time without a checkpoint, and the shortest interval |
| After one delayed attempt, the next lost three good checkpoints | Everything in the window for leftovers was unusable | A delay below half an interval hides at most one checkpoint, so only the first is |
| A successor stopped if the last checkpoint was listed 12 s late | A new launch waited only 5 s | The record has the attempt's duration |
| A supplied checkpoint was discarded after a silent rank, or with a listing of 3 s | The record was not sealed then | Only a lock prevents the seal, and the launch waits up to 20 s for its last listings |
| A model's handler of SIGTERM turned a killed launch into an abort, or into status 7 | Other sites acted on the run log alone | An abort needs the report of its site's launcher, and a signal by another route the reports of all |
| `finished` after SIGTERM for `mpirun` behind a pipe | `mpirun` killed `exec` before its report | `exec` also reports the signal when it arrives |
| The former release refused the new records | Their checksum covered new fields | Those are a separate part of the file, which that release ignores |

## Cost and limits

A restart beside a leftover waits 5 to 60 s, which is most restarts if the intervals differ: at most 0.16% of a week with 16 failures. The listing runs once a minute.
A kill before the first checkpoint of the site with the longest interval can stop the campaign, and so can a first lead of three checkpoints.
The former release restarted beside two such checkpoints, and so removed them after a wrong listing. The stop stays, because it loses nothing.
A site's only checkpoint that no listing has ever shown is still given up, since a kill during it gives the same observations.

The two seeded tests with unequal intervals, several files, hidden statuses and wrong listings check each start and discard against the contents of the disks. In 1,500 seeds each, none mixed or lost a
checkpoint, and one stopped needlessly: a late writer's checkpoint, which a late listing had hidden, followed that of a signal. Trust after the end of its lock
therefore begins with the second listing.

## What listings of numbers cannot decide

In each row, two executions give `launch` the same listings, locks and run logs. One needs the checkpoint kept, and the other needs it refused, so no rule serves both.
[Partial files](bug-partial-files-without-a-discard.md) and [ranks without a visible lock](bug-late-writer-without-a-visible-lock.md) were in this table, until `launch` skipped the doubtful checkpoint.

| Harmless execution | Harmful execution | The rule that was built, and removed | What the user can do |
| --- | --- | --- | --- |
| Attempt 2 completes its first checkpoint at every site, and then fails | One site's file is attempt 1's, which the listing and the discard command did not see for a whole interval | Skip the first new checkpoint after every failure, also with a discard command. It fixed the scripted case, but destroyed a matching checkpoint in 61 of 300 simulated campaigns with correct or briefly wrong listings, against none. A longer delay hides two checkpoints, and defeats it too | List the files from a node that sees them within a minute |
| A new campaign starts from supplied checkpoints | Every record was lost, and the sites have one number from two attempts | Stop with status 6 if no site has a record and the start is not 0. That refused every campaign from a supplied checkpoint, and the manual's remedy for one lost record: four tests of documented use failed | Keep the records with the checkpoints. With a discard command, one number has two writers only after a late write |

Two more pairs are each other's mirror image. A site that has never listed a checkpoint, or is far behind, has either a broken listing, which needs a stop, or a longer interval or a kill, which need a restart.
So every limit on the lead has a needless stop on one side, and a lost checkpoint on the other.

A stop in the first row would end any campaign with two failures in adjacent intervals. In the second, a confirming option would stay in the job script, and a stop that a second launch passes proves nothing.
Removing the records is also the documented way to start a campaign, so no other trace of them, such as the relays' last label, can count as evidence.

Each would be decided by a listing that names the writer of each checkpoint, or a digest of its files. That is a new interface, which restart files of real models do not support without a wrapper.
