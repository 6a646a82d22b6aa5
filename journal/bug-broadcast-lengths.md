# A broadcast with different lengths returned `Ok`

**Found by** an independent, model-run test of the Rust API.

**Symptom.** A broadcast of 1 MiB into buffers of 512 KiB succeeded at every rank.

**Cause.** Only the lengths of the pieces were compared, and both lengths have pieces of 256 KiB. Allgather and the reductions cut their data
in the same way. With the longer buffers at the receivers, the call waited forever.

**Fix.** Every collective message ends with 8 bytes that state the whole length and the piece count. A member that sees another piece count
stops waiting for its remaining messages, and tells its dependents to do so too.

Two attempts failed. No choice of piece lengths can identify the total, since a single piece may have any length. And a first version stopped
waiting after *any* mismatch, which left messages unreceived in a case that used to end cleanly; an existing test caught that.

**Cost.** 8 bytes a message, without a further copy. A block of 121 to 128 bytes is no longer a shortest-class message.

**Test.** `collectives::mismatched_lengths_fail_although_their_pieces_are_equal` in `crates/farlink/tests/api`.
