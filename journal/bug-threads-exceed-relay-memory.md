# Many bulk threads exceeded a small `relay_memory`

**Found by** an independent, model-run test of the relay, as a lead.

**Symptom.** With `--threads 63` and a `relay_memory` of 32 MiB, one relay peaked at 35.5 MiB with two peers, and at 51.0 MiB with eight. With four threads it had 29.4 and 31.5 MiB.
Each is one run on real processes, with 16 + 16 ranks at 4 Gbps and 10 ms, on four cores of a busy machine.

**Cause.** No budget counts what a thread keeps for itself. From the code, that is its stack, and up to 2 MiB of free memory in its allocator arena; the parts were not measured.

**Fix.** Beyond the default of four, a relay has at most one bulk thread for each 16 MiB of `relay_memory`, and warns if it starts fewer than `--threads`. A refusal would have broken working command lines.

**Not reproduced.** The [excess with eight peers](bug-quic-exceeds-relay-memory.md) and four threads: four runs with 8 or 16 peers peaked at 30.3 to 31.5 MiB. That leaves little margin, so it stays listed.

**Test.** `relay_has_no_more_bulk_threads_than_relay_memory_covers` in `tests/system/relay/connections.rs`.
