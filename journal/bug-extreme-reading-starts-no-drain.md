# An extreme reading started no drain

**Found by** a review of the documents against the brief.

**Symptom.** A temperature that jumped beyond the sensor's range, or the sentinel of a stopped fan, left the relay in service.

**Cause.** Every [implausible reading](sensor-plausibility.md) counted as a failure of the source.

**Fix.** Some are now *suspect*: one on the alarming side, within the range's width of the range, that is no sentinel; and any impossible speed of an `hwmon` fan. Three in a row start a warning, never a critical alarm.
They count only after a valid reading, so a wrong unit or an unused fan input drains nothing. Counting every value on the alarming side would have let 65535 drain a healthy gateway again.

**Cost.** A sensor that fails with such a value drains a healthy relay, which remains the last resort.

**Tests.** `lasting_reading_beyond_the_range_drains_a_relay_whose_sensor_has_worked`, `suspect_readings_start_a_warning_only_in_a_row_and_after_a_valid_one`, `impossible_values_are_errors`.
