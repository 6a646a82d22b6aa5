# Idle pairs sent keepalives for the rest of the run

**Found by** an independent, model-run test of resource limits.

**Symptom.** After one `MPI_Alltoallv`, 256 sleeping ranks sent 250,000 segments a second and used 4.5 cores, against 2,600 and 0.6 without the call.

**Cause.** Every socket had a keepalive of 1 s, and each rank read the `TCP_INFO` of all its sockets four times a second.

**Fix.** A socket has keepalives only while a receive, a probe, an incomplete send or a timeout waits for its peer. An idle stream needs no system call. Its silence is no evidence, so an outage is dated no earlier than
the stream's first check after it was idle. Closing idle sockets was rejected: a program that exchanges with all ranks in each step would repeat all handshakes.

The same job then sent 2,451 segments a second, against 2,449 without the call. Its 125,000 sockets stay open.

An independent, model-run test of that fix found that one probe without a match, or a cancelled receive, kept a peer awaited until its next message: 1,736 segments a second for 24 ranks instead of 642.
A peer now counts as awaited for 2 s. Each round renews that for the posted receives, and a blocking probe does when the ring's records wake it.

**Cost.** A cut between two hosts that both reach the others is timed from when one of their ranks waits for the other, not from when it began.

**Tests.** `idle_pairs_send_no_packets`, `cut_fails_a_blocking_probe_in_time` and `cut_of_an_idle_pair_fails_a_later_operation_in_time`.
