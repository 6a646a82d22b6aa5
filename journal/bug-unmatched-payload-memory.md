# Unmatched payload took twice its charge

**Found by** an independent, model-run design review.

**Symptom.** 104 MiB of unmatched messages of 66,000 bytes made a rank grow by about 200 MiB, with a `receive_buffer` of 128 MiB.

**Cause.** A stored chunk kept a pooled buffer, whose capacity is a power of two, and the budget was charged only its length.

**Fix.** A chunk without a receive keeps its frame's buffer only if that capacity is within an eighth of its length. Otherwise it is copied
to an exact allocation.

**Cost.** One more copy and allocation for most unmatched chunks of 16 KiB or more. Not timed.

**Tests.** `memory::unmatched_payload_takes_no_more_memory_than_the_budget` (`farlink-proto`). A test on real processes showed the bug only
in most runs, and was dropped.
