# A paused first rank failed a site that started after a failed start

`resubmission_with_own_ranks_replaces_the_survivors` failed in 2 of about 560 runs on a loaded machine: once with a false failed start, and once
with a timeout, of which no log remained. Named runs were the suspect, wrongly. Both causes are older, and need a first rank that reads its sockets late.

| Cause | Fix |
| --- | --- |
| A status before the rank's first heartbeat has no send time, and the rank took the time of its arrival instead. The delay moved the cutoff of the failed start past the launch of the other site | The time of the connection's handshake, which is a lower bound. Ignoring that status would have let a rank use its routes without its failures |
| The rank read one relay's connection first. The other relay's last status still had the dead rank, so the table was complete when the other site's proposal arrived | A table with a process whose exit a relay has reported is incomplete |

Either can end the second site's ranks between two polls of the test, which would explain the timeout.

The first came from reading the code. The second appeared only when the ranks were stopped for 60 ms at a time, with 0.5 ms in between, during their
first 1.5 s:

| Version | Runs | False failed starts | Runs with the dead rank |
| --- | --- | --- | --- |
| Before | 48 | 4 | 3 |
| First fix | 240 | 0 | 2 |
| Both fixes | 480 | 0 | 0 |
