# The retried copy of a blocking send stopped its rank's heartbeats

**Found by** a model-run review of [the retry](bug-blocking-send-not-copied-later.md).

**Symptom.** A blocking send to another site waited for room in `send_buffer`. Its copy then took 7.7 s, and with a `failure_timeout` of 3 s the rank was declared silent.
The test's buffer is slow on purpose. A real program needs a large `send_buffer` and a datatype that is slow to pack.

**Cause.** A task runs on the thread that caused it. The retry comes from a timer, and new envelope credit from a connection, so a worker made the whole copy between two rounds.

**Fix.** The copy advances by pieces of 512 KiB. A worker interrupts it after 4 ms, and queues it behind its next round. Any other thread still copies without interruption.

**Rejected** untried. A thread for each copy would need a stack and a malloc arena under `ulimit -v`, and a fallback if it cannot start.

**Cost.** Such a copy shares its thread with the rank's traffic, so the send can return later. Not timed.

**Test.** `rank_stays_reachable_during_the_retried_copy_of_a_blocking_send`.
