# One deadline after a failure, and the tracking of calls

## Problem

After a failure, a rank may finalize without its part in a site-local call, which the native library cannot fail at the other ranks. A detector ended
such a site only with a proof that nothing could still work. Each case without a proof was a hang until the end of the allocation: the known issues
had six rows of them, and a rank that polled, or had an error handler, a blocked signal or a second thread in MPI, disabled the detector.
The detector knew only the main thread, and guessed from signal masks in `/proc` whether a handler ran. Reports of who waits for whom need the same knowledge.

## Design

1. **The deadline** (`failure/checkpoint_deadline.rs`). A rank that finalizes or fails a constructor ends its own site `checkpoint_timeout` after the later of
   that and the failure. It needs no message, because that rank lives as long as its site.
2. **The tracker** (`farlink-runtime-core/src/calls`). A blocking call stores a sequence number, its function and three raw arguments in its thread's record.
   A sampler dates the call, translates the arguments, and decides whether the rank is blocked. The waiting time of a function counts from the
   first yield of its wait, after 20 µs, so a call that does not wait reads no clock.
3. **The token** now reads the tracker. It also ends a site at which all ranks are blocked and none has given up, but only after `checkpoint_timeout`.
   Three of the six hangs are of that kind, which the deadline alone would have left.
4. [Wrapped signal handlers](postponed-signals.md) say exactly when they run.

## Options that lost

Only the chosen design was built. These were rejected by reading them against the existing tests.

| Option | Why |
| --- | --- |
| The deadline alone | A blocked site of 480 nodes would idle for an hour instead of ten minutes |
| No question to the kernel about other threads | A thread outside MPI is either an idle OpenMP or BLAS worker, or writes a checkpoint. Calling it active makes each hybrid program wait for the deadline. Calling it idle loses the checkpoint. Processor time does not help, because a thread that waits for a disk uses none, and `libgomp` parks with a raw system call that no wrapper sees. So one scan of `/proc/self/task` stays, and runs only while no call has changed |
| No counts of site-local collectives | `MPI_File_open` and reductions with a user operation could then never count as blocked |
| End a blocked site after `failure_timeout` although no rank has given up | A long native transfer looks the same, and local traffic is promised to work |
| A clock reading at both ends of each call | About 40 ns, or 3% at 750,000 calls a second |
| A sampling thread for the totals | 100 wake-ups a second in each rank, for figures that are only estimates |
| Peers and tags of the requests in a Wait | A table entry in each `MPI_Isend` and `MPI_Irecv`. The engines already know their unmatched receives |

## Why the token and one scan of `/proc` remain

Both were to be replaced by the [reports of waits](waits.md). Those share the tracker with the token, and cannot take over these cases:

| Part | Case | Tests |
| --- | --- | --- |
| The token | The reports meet only in the relays, and a rank is not passive in them while a link is unheard. After a cut, or the loss of a site's relays, only the local path is left to find that all ranks are blocked. Without the token, such a site waits for `checkpoint_timeout` | `site_ends_when_it_waits_for_a_rank_that_has_finalized_after_a_failure`, `rank_whose_threads_all_wait_is_blocked` |
| The token | No rank has given up, so no deadline has started, and the site would wait until its allocation ends | `blocked_site_ends_although_a_remote_rank_could_still_send`, and the other callers of `expect_blocked_call` |
| The scan | A thread outside MPI makes no call that the tracker could see. If it counted as idle, its checkpoint would be lost, and `status` would report a computing rank as deadlocked | `checkpoint_on_a_second_thread_is_no_deadlock`, `thread_that_computes_beside_blocked_calls_is_no_deadlock` |
| The scan | If it counted as active, no program with an idle OpenMP or BLAS worker would ever be blocked | `parked_thread_that_has_made_a_call_does_not_hide_a_deadlock`, `thread_that_parks_after_its_rank_has_finalized_does_not_hide_a_deadlock` |

So the scan is an input of the tracker, and no second mechanism beside it. The guess from signal masks is gone.

## Cost

One rank of Open MPI repeats each call 200,000 times, with `MPI_PROC_NULL` as the peer. The times are the least of five alternating runs of release builds, on reserved cores of a busy
machine; the slowest runs took up to 40% longer. Instructions are from callgrind. "After" includes the postponing of signals, and the other changes between cc639cc and 4bb3bf73.

| Call | Before, ns | After, ns | Before, instructions | First version | After |
| --- | --- | --- | --- | --- | --- |
| Native `MPI_Send` | 10.0 | 11.3 | 133 | 168 | 161 |
| Native `MPI_Barrier` on `MPI_COMM_SELF` | 64.5 | 50.3 | 306 | 481 | 382 |
| Spanning `MPI_Comm_rank` | 34.0 | 37.7 | 128 | 238 | 195 |
| Spanning `MPI_Isend` and `MPI_Wait` | 60.2 | 68.3 | 503 | 710 | 641 |
| Spanning `MPI_Test` of a pending receive | 294 | 301 | 462 | 569 | 584 |

That is 8 ns for each message, or 0.5% at 620,000 messages a second in one rank. The first version found the record by its pthread key, and ran the handler in the closure of
`LocalKey::with`. Two or three calls of `__tls_get_addr` remain in each MPI call, because stable Rust cannot select the initial-exec model. The barrier takes one lock fewer.

## What went wrong

- The first tests cut the link 5 s after the join. With 20 jobs on four cores, the cut preceded the programs' `MPI_Comm_split`. Their failure now follows the program's progress.
- One of about 100 runs without a rank that gives up did not end within its minute, at a load average of 146 and a `failure_timeout` of ten minutes. It did not recur in 90 runs with
  diagnostics. The probable cause is a remote rank whose [exit had no report](bug-lost-exit-report.md), and which thus could still send. A tester then reproduced that: such a rank held the site for
  `failure_timeout`, beyond `checkpoint_timeout`. An open remote rank, or a message in transit, now prevents only the earlier end.

## Limits

A site at which no rank gives up ends by [a later rule](bug-waiting-site-has-no-limit.md). A native transfer that lasts longer than the timeout still looks like a wait.
The totals omit the time of calls that never wait, such as `MPI_Isend` and `MPI_Test`.

## When a rank is blocked

A rank is blocked while no other site can still exchange a message with it, and each of its threads stays in one of these:

- `MPI_Finalize`, or a blocking collective, constructor, `MPI_Win_fence` or `MPI_Win_free` within the site that one of its members has not entered.
- Any other blocking send, receive, probe, Wait, collective or constructor. These do not count in a rank that has ever set an error handler of its own,
  started a generalized request, a file request or a non-blocking user reduction, or connected to other processes.
- A wait without a timeout for another thread, as of an idle OpenMP worker.

## The complete rules of a site's end

| Event | The site ends |
| --- | --- |
| One of its ranks exits, is paused or loses its host, or two of its hosts are cut apart | Within `failure_timeout` + 3 s. After an exit, a rank with an error handler has `failure_timeout` for its checkpoint, and any other ends the site after 2 s |
| After a declared failure, a rank *gives up*: it calls `MPI_Finalize`, or a constructor of a communicator fails | **`checkpoint_timeout` later**, an hour by default, whatever the other ranks do |
| After a declared failure, all its ranks [only wait or poll](bug-waiting-site-has-no-limit.md) | After `checkpoint_timeout`, and never within 5 s |
| After a declared failure, all its ranks are [blocked](checkpoint-timeout.md#when-a-rank-is-blocked), one has given up or a local leader omits an `MPI_Intercomm_create`, and no other site can still send | After `failure_timeout` and the [time of a native transfer](../docs/operations.md#who-waits-for-whom), and never within 5 s |

Otherwise a site continues after a declared failure without a limit. In the first row, `abort_signal` and its grace period come first. That row holds until every rank of the site has left the
native `MPI_Finalize`, which may take any time in a healthy job, and 5 s after a declared failure. There the death of a host's last rank [can go unnoticed](../docs/known-issues.md#reports-of-a-ranks-exit) by the other ranks.

After an `MPI_Abort`, calls under `MPI_ERRORS_RETURN` return errors, and `exit` waits for the site's end. Only a crash, or a nonzero exit before any call has failed, gives another status than its code.
