# A long `receive_vector` made its own rank unreachable

**Found by** an independent, model-run test of the Rust API.

**Symptom.** With a `failure_timeout` of 1 s, a site-local `receive_vector` of 6 GB ended with `Unreachable`.

**Cause.** The vector was zeroed when its message matched, under the lock that answers probes.

**Fix.** It is now a zeroed allocation, whose pages the fragments touch one by one.

**Cost.** None known.

**Tests.** `memory::vector_touches_no_memory_when_its_message_begins` (`farlink-proto`). It measures touched memory, because the time
depends on the machine.
