# A relay accepted a `relay_memory` that it could not keep

**Found by** a scenario with the least `relay_memory`, 16 MiB.

**Symptom.** The relays exceeded it.

**Cause.** The process alone takes about 17 MiB.

**Fix.** A relay and `check --name` refuse less than 24 MiB. The parser still accepts 16 MiB, because stored job files must load, and simulated relays have no process.

**Cost.** A job with such a file needs an edit.

**Tests.** `relay_refuses_a_relay_memory_that_its_process_would_exceed`, `relay_stays_within_a_small_relay_memory`.
