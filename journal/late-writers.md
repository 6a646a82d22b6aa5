# Ranks that write a checkpoint after their attempt

## Problem

A rank on a paused or cut-off node survives its launcher's SIGKILL. When it returns, it writes checkpoint 40 over the next attempt's, and a later restart combines that file with the
other site's 40. A listing of numbers looks the same either way. An independent test reached this with the example, and the simulation excluded it.

## Options

Only the last was built. The others were rejected by argument.

| Option | Result |
| --- | --- |
| A kernel timer kills a rank whose lease expires | It does not run on a frozen node, and does not stop cached writes. Nobody can renew the lease while ranks outlast their relays and their launcher |
| The returning `exec` reports itself | The batch system may kill it between the write and the report, and a restart may already have read the file |
| Wait until every rank is known to have ended | A dead node never answers, and a file system takes minutes to drop its locks |
| Distrust the first new checkpoint after every failure | A model that writes one checkpoint for each attempt never progresses |
| **Distrust it only if a rank may have survived** | Built. No restart waits |

## The rule

A survivor gets no more messages, so it reaches at most one checkpoint after the newest that any site has listed. Its number is unknown. The next attempt's first checkpoint is no bound
by itself: after a signal it can be 33, while the survivor writes 40. So a checkpoint is safe once all sites have two of its attempt that are beyond that newest one, and not beyond itself.
If every site has survivors and the attempt has had a signal, it needs one more for each attempt that has left any, because their files seem to be from the last attempt.
At first, two at any one site sufficed, which [fails with unequal intervals](bug-late-writer-beside-a-shorter-interval.md).

Two kinds of evidence show a survivor. A declared silence covers a node whose locks the file system has dropped. A lock covers an attempt that ended for another reason, and a later launch.
The lock is on the secret file, because `exec` knows that path without a further variable, and needs no write access. The signal observers do not hold it, since they outlive a killed rank.
Its cost with 15,360 ranks on a parallel file system is not measured.

The rule costs one checkpoint interval if a second failure comes between the first two new checkpoints. If that failure may leave a survivor too,
[the range grows](bug-skipped-range-grows.md), without a bound.

## What failed

The seeded test found that a late checkpoint can seem to be from an attempt that only its site has started. The other site's record then looked outdated, and the campaign stopped.
That check now ignores the checkpoints that a late writer may have written. The test passes 3,000 seeds.

The first rule accepted a checkpoint after any earlier new one. A change of the simulated network gave other seeds, and one of them combined two attempts: a signal ended an attempt at 13, and survivors
of two earlier attempts, one at each site, then wrote 15. That seemed to be the attempt's second checkpoint. Hence the count for each site, and a scripted test.
With that count, one seed stopped for good: a site that had missed an attempt's start applied its old rule to that attempt's start checkpoint, and the other sites had already marked the earlier ones as unusable. Such a rule is now ignored.

One of 1,000 seeds stopped because [a late write counted as supplied](bug-late-write-counts-as-supplied.md).

## When the end of a lock proves nothing

The absence of a lock first counted as the end of a rank. It [does so now only on evidence](bug-late-writer-without-a-visible-lock.md), and a new launch no longer ends the rule.

## The rule of `launch`

A rank on a paused or cut-off node gets no SIGKILL, and may write one more checkpoint over that of a later attempt. So unless the ranks of a failed attempt have provably ended,
`launch` warns, and no restart uses the first common checkpoint after the newest one of any site. The second one ends that rule, or a later one if every site has such ranks.
[A successful attempt](bug-discard-after-a-silent-rank.md) is exempt, for the checkpoints that it wrote while no process of an earlier one was visible; the rule then applies to the next attempt.
`launch` finds such processes by locks on the `secret_file` and beside the record, which each rank and its children inherit. [After a rollback](bug-late-writer-after-a-rollback.md), the rule applies only beyond the checkpoints that the user has removed.

## No rule by construction

The remaining cases were reconsidered together. Each rule that would remove them all breaks an ordinary restart:

| Rule | Why not |
| --- | --- |
| Start no attempt while an earlier rank may write | A dead node and a paused one look alike, and the lock of either may last forever or end by an eviction |
| Stop with status 6 where the lineage is unproven | It is unproven after every dead node |
| Fence the old ranks | Only the model names its files. The example does so, with a directory for each attempt; `launch` could only demand it, which real models do not meet |
| A listing with each checkpoint's writer or digest | It decides every case, but is [a new interface](checkpoint-rules.md#what-listings-of-numbers-cannot-decide) |
