# Failed reads did not interrupt a sensor's three readings in a row

**Found by** an independent, model-run test of the operator's commands.

**Symptom.** Three readings started or ended an alarm, however many failed reads lay between them.

**Cause.** A failed read did not reach the alarm's counter.

**Fix.** It resets the counter.

**Cost.** A source that fails on every second or third poll starts a drain only at `critical`, and ends none.

**Test.** `failed_read_resets_the_count_of_consecutive_readings`.
