# An audit seed once timed out at 1 Gbps (not reproduced)

**Found by** a run of the audit: seed 91006, scaled to 1 Gbps by a change that was not kept, timed out on a loaded machine.

**Attempt.** The seed is a cut between two of three sites, with the Rust client. It passed unchanged in 19 s. Its `bulk` variant, the nearest to that scale,
passed 3 of 3 runs in 60 to 101 s, on four cores that other jobs shared. So load makes it several times slower, and no run hung. The cause of the timeout is not proven.
