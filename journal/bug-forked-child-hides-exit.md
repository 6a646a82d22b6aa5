# A forked child hid the death of its rank

**Found by** a model-run review of the local path.

**Symptom.** A rank forked a child that executed no program, and was killed. Its site's operations with it failed only after `failure_timeout`.

**Cause.** The child kept the rank's sockets. No connection closed, and the kernel completed new ones on the listeners, so the rank looked paused.

**Fix.** A `pthread_atfork` handler replaces the sockets of the local path and of the node's forwarder in the child (`farlink-net/src/fork.rs`).

**Rejected without building.** A pidfd for each peer needs Linux 5.3 and one PID namespace, and helps only on the rank's host. The report of `farlink exec`
alone needs a relay. Closing the descriptors would let the child's next files take their numbers.

**Limit.** `_Fork` and a raw `clone` run no handler: `known_issue_child_without_fork_handlers_hides_the_death_of_its_rank`.
The TCP connections to relays needed [another fix](bug-forked-child-keeps-relay-connections.md).

**Cost.** One system call in the child for each socket. Not timed.

**Tests.** `site_knows_of_a_death_although_a_forked_child_of_the_rank_lives` in `crates/farlink-cli/tests/mpi`, and the module's own.
