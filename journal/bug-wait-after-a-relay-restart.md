# A failed site kept its nodes for `checkpoint_timeout` after a restart of its relays

**Found by** an independent, model-run test of the change that gave a checkpoint `checkpoint_timeout` after a failed finalize.

**Symptom.** Under MPICH, one rank had exited, the site's relays restarted, and the other rank crashed in its checkpoint. The first rank's `exec` then waited for an hour, with signals blocked.

**Cause.** A restarted relay has no state of the run, and drops the report of the crash. It still answers, so the shorter limit for a site without relays did not apply.

**Fix.** Only an answer of a relay that knows the run extends the wait.

**Cost.** After a restart of all of a site's relays, a checkpoint has `failure_timeout` + 3 s, as in the last release. A report of a crash that an outage loses still costs `checkpoint_timeout`.

**Test.** `wait_for_a_crashed_rank_ends_after_a_restart_of_the_relay`.
