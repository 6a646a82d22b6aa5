# A failed `mmap` was taken for the exit of a peer

**Found by** a model-run review of the local path.

**Symptom.** When a rank could not map the shared memory of a connection, both ends at once reported that the other had "ended without finalizing", and the job failed.
A real limit on address space, set for 2 s at the dialer or at the acceptor, showed it in one run each. Both runs pass with the fix.

**Cause.** Each side mapped the segment after the handshake. From then on, a closed Unix socket means an exit, and the failed side also took its own error for one.
An exhausted descriptor limit was not affected: it fails within the handshake.

**Fix.** The dialer maps the segment before it sends its proof, and the acceptor before it confirms. A failure is then that of an attempt, which is repeated every 100 ms.

**Cost.** If the mapping never succeeds, the error comes after `failure_timeout` instead of at once, and says "unreachable". The rank still prints the cause at the first failure.

**Limit.** A failure of `epoll_ctl` after the handshake was [a separate bug](bug-failed-registration-taken-for-exit.md).

**Tests.** `site_local_connection_is_retried_after_a_failed_mapping`, `rank_that_cannot_map_shared_memory_is_not_reported_as_exited`. Their program replaces `mmap64`, so that no other allocation fails.
