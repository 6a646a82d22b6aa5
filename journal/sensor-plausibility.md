# Sensor readings that cannot be true

## Problem

Any finite number counted. With thresholds of 75, 85 and 95, one reading of 65535 drained a healthy gateway, and three of −273
cleared a real alarm. With several chips of one name, the failure of the hot one left the cool one's reading, which cleared it too.

## Options

None was measured on hardware; the cases are those in the tests of `farlink-relay/src/sensor`.

| Option | Result |
| --- | --- |
| A `range` key alone | Kept as the override. It leaves existing job files unprotected |
| A physical range for each hwmon type | Chosen for hwmon, whose units the kernel specifies. A command's or a file's unit is unknown |
| A list of sentinels alone | It misses scaled and arbitrary values, such as 511 or 1,350,000. Kept for those inside a range: 255, and 65535 mV |
| A fixed multiple of the thresholds | It refuses a true jump of an error count from 0 to 16 with `warning = 1`. Chosen only for thresholds within a factor of 4 of each other, which indicate an operating point |
| A limit on the change between two readings | Rejected: a fan or a power supply really does fall to 0 at once, and a sensor that is stuck from the start never changes |
| Refuse a job file with impossible thresholds | Rejected: existing files must still open, and one bad sensor must not stop a relay. They count as a failing sensor |

A wrong refusal costs a missed drain, which loses no message, and `status`, `check` and `farlink_sensor_up` show it. False values inside
the range, such as 0 °C, or 127 °C without a fault flag, still count.

## The complete rules

Each of these counts as a failure of the source. An explicit `range` replaces the first three.

| Failure | Rule |
| --- | --- |
| An `hwmon` reading out of range | −40 to 150 °C, 0 to 50,000 rpm, ±2,000 V or A, 0 to 100 kW, 0 to 100% humidity, 0 or 1 for a flag |
| Another reading out of range | The unit is unknown, so the thresholds give the range. If they are positive and within a factor of 4: 0 to 4 times the greatest if high is bad, and −1 to 20 times if low is bad. Otherwise, as for an error count, only a negative reading fails, if high is bad and `clear` is not negative |
| A sentinel | −1, −127, −128, −273, −273.15, −999, −9999, 255, or a limit of an integer of 16 to 64 bits such as 65535, unless it lies between the thresholds |
| Thresholds that cannot work | `clear` or `warning` outside the range, as in millidegrees; an `hwmon` temperature with `clear` above `warning` above 30 °C |
| A faulty `hwmon` channel | Its `_fault` attribute is 1. A fan's reading still counts if it shows the failure |
| One of several chips fails | The others can raise an alarm, but cannot clear one |

Such a failure never ends an alarm, but [some start one](bug-extreme-reading-starts-no-drain.md).

An `hwmon` reading is the worst value among the chips of that name. A source may yield at most 4 KiB, and `interval` ranges from 1 ms to 1 h. Replace a `file` by renaming another onto it.
No sensor can delay forwarding or another sensor. After each reading, and when the relay stops or crashes, whatever is left of a command's process group is killed.
