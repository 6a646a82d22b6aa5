# A blocking Rust probe hung after a short cut

**Found by** two independent, model-run tests: of the data path, and of the Rust API.

**Symptom.** At a site of one rank, `probe_message` never returned if it began during a cut while its message waited behind the envelope
limit.

**Cause.** The credit timer discards unsent demands, and repeats only those of patterns that were probed since its last run. Nothing woke
the blocking probe to probe again.

**Fix.** The timer emits `ProbeChanged` whenever it takes probed patterns.

**Cost.** Four wake-ups a second while a probe waits at the envelope limit.

**Tests.** `envelope_limit::blocking_probe_returns_after_a_cut_at_the_envelope_limit` (`farlink-proto`).
