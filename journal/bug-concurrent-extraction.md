# The first launch on a node wrote the library once for each rank

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** With 32 ranks and an empty `TMPDIR` of 64 MiB, up to 21 ranks ended with "No space left on device".

**Cause.** Every `exec` that missed the file wrote its own copy before the rename.

**Fix.** The writer locks the directory, and the others look again once they have the lock.

**Cost.** The node's other ranks wait for that one write.

**Test.** `concurrent_ranks_write_the_library_once` in `tests/exec.rs`.
