# `farlink run` waited for relays that had refused their `relay_memory`

**Found by** an independent, model-run test of [the new least setting](bug-four-threads-exceed-the-least-relay-memory.md).

**Symptom.** Every relay exited at once. The command waited for 90 s, and then reported a violated promise.

**Cause.** Only relays and `check` tested the minimum, because the simulator also runs scenarios with less.

**Fix.** The testbed tests it before it starts a process.

**Test.** `relay_memory_below_the_minimum_is_refused_before_the_start`.
