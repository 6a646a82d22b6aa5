# `launch` killed the checkpoint of a model that handles errors

**Found by** a model's comparison of two manuals: such a model has `checkpoint_timeout`, but `launch` ended it after 3.5 s.

**Cause.** The grace period was chosen for a quick restart, and applied also when none was possible.

**Fix.** After a failed link, the command has up to `checkpoint_timeout` while the sites do not hear each other. That is the failure after which every site has all its ranks, and so can write a common checkpoint.

**What stays.** After a death, or once the link has returned, `--grace-period` applies. `launch` cannot tell a checkpoint from a launcher that waits for a dead node, so a longer default
would idle every site for an hour after such a fault. A site that has lost a rank rarely completes a checkpoint, and that of the others alone is unusable.

**Test.** `checkpoint_after_a_failed_link_may_last_until_a_restart_is_possible`.
