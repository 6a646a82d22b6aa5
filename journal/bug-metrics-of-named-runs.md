# Two alerts missed named runs

**Found by** an independent, model-run test of gateways and operator commands.

**Symptom.** A run that reused a name with other rank counts failed without `FarlinkRunFailed`. A payload stall of named runs raised no `FarlinkLinkStalled`.

**Cause.** Each slot had its series, and two slots of one name had equal labels, of which Prometheus keeps the first. The series of links came from the slot without a name.

**Fix.** A name has the series of the slot that `status --run` selects. The gauge of the payload stall is the maximum over all slots.
My first version took that maximum in the engine. `status` for an idle run could then have reported a stalled link while another run waited for a paused rank.

**Tests.** `failure_of_a_run_fires_its_alert_after_a_success_with_other_rank_counts`, `metrics_count_stalls_of_payload_of_a_named_run`.
