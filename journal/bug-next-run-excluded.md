# A rank of the next run was refused by the previous run's first rank

**Found by** a model-run stress test of the submission ids, in which each Rust rank started its next run as soon as it had exited.

**Symptom.** On a busy machine, 3 of 7 chains of 12 runs stopped: a rank ended with "a run of this job is already in progress", and the others waited.

**Cause.** The site's first rank had finalized, and had not yet exited. It answered the request of the rank's next process as it answers a duplicate,
which is final. The first guess was the new rule for launches without an id, but that has other messages.

**Fix.** A leader ignores the requests for a rank that has settled in its run. The process repeats them until the next leader answers. While the settled
process lives, the relays refuse a duplicate.

**Cost.** None.

**Test.** `next_process_of_a_rank_waits_for_the_exit_of_the_previous_first_rank` in `tests/relay/submissions.rs`.
