# A sensor's command outlived its relay

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A command that hung while the relay stopped kept running.

**Cause.** Only the sensor's thread killed the command's group, at its timeout, and the process exited first.

**Fix.** The relay kills the groups of all running commands before it exits. A parent death signal would reach only the group's leader, not a
pipeline. SIGKILL of the relay needed [another fix](bug-sensor-outlives-killed-relay.md).

**Cost.** None.

**Test.** `hanging_sensor_command_ends_with_the_relay`.
