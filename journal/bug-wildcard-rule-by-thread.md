# A Rust wildcard probe on a second thread never returned

**Found by** reading, as the cost of [an earlier fix](bug-listener-probe.md).

**Symptom.** After all other ranks had finalized, a probe of `Source::Any` failed on the joining thread, and waited forever on any other. A receive
failed on every thread.

**Cause.** The probe took its thread for evidence that another would send to the rank.

**Fix.** One rule for every call and thread: a wildcard that would block without a deadline fails with `PeerFinalized`. The error consumes nothing,
so a listener continues with its own rank as the source.

**Rejected.** Waiting everywhere hangs the released programs that end a loop at that error. Nothing tells whether a thread will send: scoped threads
share one communicator by reference, and several ranks may share a process.

**Cost.** A released listener that probes `Source::Any` for its own rank's stop message gets the error first. The changelog has the upgrade step.

**Test.** `second_thread_gets_the_same_wildcard_errors_and_then_a_later_message_of_its_rank` in `crates/farlink/tests/api`.
