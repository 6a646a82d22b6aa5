# Four bulk threads exceeded the least `relay_memory`

**Found by** an independent, model-run test of the core.

**Symptom.** With 24 MiB, QUIC and four peers, a relay peaked at 24.6 to 25.3 MiB. With `--threads 1`, one run had 21.9 MiB.

**Cause.** [The limit of the threads](bug-threads-exceed-relay-memory.md) never went below four.

**Fix.** Below 32 MiB, a relay has one bulk thread. The peak was not measured again, nor the cost in throughput.

**Test.** `relay_with_the_least_relay_memory_has_one_bulk_thread`.
