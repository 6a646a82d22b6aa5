# A rank that worked between polls was killed `failure_timeout` after another had finalized

**Found by** an independent, model-run test of [the limit for a polling site](bug-waiting-site-has-no-limit.md), which caused it.

**Symptom.** After a declared failure, one rank computed with one `MPI_Iprobe` a second for longer than `checkpoint_timeout`. When the other rank then finalized, the site ended as deadlocked after `failure_timeout`, without its checkpoint.

**Cause.** A rank that had polled for `checkpoint_timeout` passed the token although it was not passive. The early end, whose proof needs every rank to be passive, did not know that.

**Fix.** The token records such a rank, and one that was active since it last held the token. The site then ends only at the deadline, or once every rank has waited for `checkpoint_timeout`.

**Test.** `polling_rank_has_checkpoint_timeout_after_another_rank_has_finalized`.
