# A payload stall beside many named runs counted as a cut

**Found by** an independent, model-run test of the core.

**Symptom.** A link dropped packets above 1,000 bytes for 17 s, and all of 20 or more named runs failed after a `failure_timeout` of 10 s.

**Cause.** A probe has a report for each run, and had segments of 1,200 bytes. So it was no small packet any more. One run with a long log or scattered ranks could do the same.

**Fix.** A probe that is not full-size is dialed with segments of 536 bytes. Whether it may be full-size is therefore decided at its dial.

**Rejected.** Rotating the runs through shorter probes. Each run's heard times would arrive less often, which neither a short `failure_timeout` nor the gap between two outages tolerates.

**Cost.** A long report takes about twice as many packets.

**Test.** `payload_stall_beside_many_named_runs_only_delays`.
