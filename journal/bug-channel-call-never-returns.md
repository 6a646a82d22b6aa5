# A call of the channel never returned after a reset

**Finder.** An independent, model-run test of the MPI clients, in 5 of 12 runs with six resets of the library's connection.

**Symptom.** Under Open MPI 4.1.4 with `tcp`, the job hung while `status` said `HEALTHY`. A native run hangs too.

**Cause.** The library spins within one pass of its progress loop, so the channel's `MPI_Test` did not return. No timer covered that, and the progress thread answered all probes.

**Fix.** A thread samples the channel once a second. If one use has lasted 2 × `failure_timeout` + 3 s and the time of the rank's largest native transfer, the rank prints that and excludes itself, which ends its site with a declared failure.
A peer that waits for a direct transfer may [notice earlier](bug-direct-transfer-without-timeout.md).

**Limits.** It applies only to Open MPI's `ob1` layer, because under libfabric a non-blocking call [can wait for a peer that computes](bug-first-native-send-blocks.md). It is also off once any call may access a file or run a function of the program, and in finalize.

**Test.** `native_channel::native_call_of_the_channel_that_never_returns_fails_the_job` registers a progress callback that blocks, and hangs without the fix.

## Undone

The fix above, commit 27534d7d, is undone, with its tests. An independent, model-run test of it found:

- The watchdog ended a healthy job whose signal handler ran for over 2 × `failure_timeout` + 3 s in a wait, as one that writes a checkpoint can (7 of 7).

A false failure without a fault is worse than a hang that a native run has too. The expected-failure test is `known_issue_native_call_of_the_channel_that_never_returns_hangs_the_job`.
