# Operational switches that are off by default

No [promise](../docs/guarantees.md) depends on these switches. Their defaults follow from the reasons below, and not from
measurements.

| Switch | Gain | Why it is off | When to turn it on |
| --- | --- | --- | --- |
| `abort_signal` | A model with fatal MPI errors can write a checkpoint | Each permitted signal ends a program that has no handler, before the grace period | The model has a handler that writes a checkpoint |
| `relay --supervise` | A crashed relay returns within a second | systemd restarts a relay by itself | Under a batch system or `nohup` |
| `relay --metrics` | Alerts and history | The port has no authentication | Prometheus watches the gateways |
| `relay --statistics-file` | `farlink verify` can check the relay's memory | The file grows by a line each interval, and a relay otherwise writes nothing to disk | To test a deployment |
| `[[sensor]]` | A relay drains before its gateway fails, so nothing is resent | Chip names and safe thresholds differ between machines | The gateway has a sensor that predicts a shutdown |
| `max_rate` | Other users keep the rest of the link | Relays measure the link, and a wrong cap only slows the job | The job may use only an agreed share |
| `FARLINK_LOCAL_INTERFACE` | Site-local traffic stays on the fast network | Interface names differ between machines | Nodes also have a slow management network |

## A log that cannot be written

`tracing-subscriber` reports a failed write with `eprintln!`, which panics if standard error is what failed. With
`2>/dev/full` a relay therefore exited at its first line, and `farlink exec` panicked before it reported a killed rank.
Both now ignore the error. A relay also logs from the thread that accepts connections, so it writes through a queue that
drops lines when full. The cost is that SIGKILL can lose the last lines.

## Logs, restarts and drains

Each kind of [log](../docs/commands.md) line appears at most 20 times in a burst, and then once every 5 s. If standard error fails or blocks, the relay
drops lines and keeps serving. `link state changed` gives the [state](../docs/architecture.md#the-wide-area-link) of a link, and the reason.

`--supervise` restarts a relay at most once a second. Exit statuses 0, 1 and 2 are final.

A relay is `drained` once 150 ms have passed, every live peer has confirmed, and it holds no payload. A last resort, or a relay with data for a paused rank, may never get there. Its connections stay open.
The triggers are independent: `--resume` does not override an alarm, and exits with 1. If the whole job is silent, `drain` fails for twice `failure_timeout`. A relay looks up its `lan_address` once a second.
