# A sensor program on a hung file system blocked the other sensors and the exit

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** No other sensor raised its alarm, and SIGTERM did not end the relay.

**Cause.** `spawn` waits for `execve`, and held the lock of the list of process groups.

**Fix.** It runs outside the lock. The blocked child still had copies of the listening sockets, so a restarted relay could not bind them, until [a later fix](bug-sensor-outlives-killed-relay.md).

**Test.** `sensor_program_that_cannot_be_opened_delays_neither_another_sensor_nor_the_exit`, in which a write lease blocks `execve`.
