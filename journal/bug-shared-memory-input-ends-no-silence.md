# Messages over shared memory do not end a rank's silence

**Found by** a model's reading of the local path's failure detector, during the [study of starved ranks](starved-processes.md).

**Symptom.** In a unit test with real sockets and rings, a rank excluded a rank of its host from which it read a message every 0.75 s, at a
`failure_timeout` of 3 s. It takes a probe or an answer that waits for that long, as behind a full ring with a slow reader. No failure of real processes was traced to it.

**Cause.** `check_sockets` takes the time of the last input from `TCP_INFO`, so over shared memory only a probe's answer counts.
Neither do the steps of a handshake over a Unix socket restart a timeout.

**Attempt.** A connection recorded that it had read from its ring, and the next check restarted that rank's timeouts in both monitors. The unit test then passed.
But `exchange_of_all_pairs_that_saturates_the_network_is_no_failure` gave a false verdict between two hosts in 2 of 15 runs on three loaded cores, against 0 of 13
without the change. The loads were not all equal, and no mechanism was found, so that may be chance. Side by side, with 12 to 16 copies of that test on seven cores,
it failed in 5 of 148 runs with the change and in 2 of 148 without. So that verdict exists without the change, and whether the change makes it more frequent is not settled.
It was not kept at first, because the bug had ended no real job.

**Fix.** That change, dated by the previous check. At a load average of 190, the same test had declared rank 30 unreachable from rank 29, which is of the same host.

That verdict still occurs with the fix: in 1 of 30 runs, six at a time on four contended cores, again within a host. In 18 of those runs, which all passed, the threads' states were sampled about twice a second.
Each run had a thread that was never found in `epoll_wait` for 3.1 to 8.5 s: it was runnable, or waited for the shared address space or descriptor table.
So the likely cause is a rank that got no processor for longer than the test's timeout of 3 s. No failing run was sampled.

**The cause, traced.** With 24 copies on two cores, the test failed in 33 of 48 runs, and in 21 of 48 with the [bounded detector](bounded-failure-detector.md). Each rank then logged its own stalls. Of eleven traced failures,
all were within a host, and in eight the excluded rank had itself not run for 3.1 to 26 s, which is above the test's timeout. Most were low ranks, which run while the test's one process still starts the others.
In the other three, no stall exceeded 2.8 s. A handshake over a Unix socket needs two turns of each rank and ends no silence, so shorter stalls can add up. That is open.
Counting its proofs as input **failed**: a rank that cannot map the shared memory repeats the handshake for ever, so its pair never got an error. `rank_that_cannot_map_shared_memory_is_not_reported_as_exited` hung in CI.
With 30 copies on six cores, neither version failed in 90 runs.

**Test.** `messages_over_shared_memory_restart_the_timeout_of_a_probe`.
