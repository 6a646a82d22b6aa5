# Where the summary of a run comes from

## Problem

Only ranks know what they resent and how long they waited, and `farlink status` asks only relays.

## Options

| Option | Result |
| --- | --- |
| A reduction in finalize, printed by one rank | Nothing during the run or after a failure, and it changes the program's output |
| Relays count what they forward | A restart loses the counts, and a relay cannot tell a resend that took another relay |
| **Cumulative counts in each rank's heartbeat** | Chosen. Six variable-length integers twice a second; a restarted relay has them after one heartbeat |

Only the last was built. In a 4.85 s run with one relay killed and restarted, both relays of each site logged the same
totals, and one disruption.

Waiting is the time with an incomplete cross-site operation, not the time in a blocking call. The latter would need
clock readings in every wait of both front ends, and would include waits for ranks of the same site. The price is that
computation that overlaps a non-blocking operation counts as waiting.

## Misleading diagnoses that a trial deployment found

| Situation | Output | Change |
| --- | --- | --- |
| A wrong secret, at the site that cannot dial | `no answer (does a firewall drop this port ...)` | A relay with a silent peer reports whom it has refused |
| A blocked `lan_address`, and `check` without `--site` | `0 of 15 checks failed`, because `wan_address` answered | A warning names the missing option |
| A dead relay after a cut | `no answer` and `Connection refused` alternated every 100 ms | The timeout of an older dial no longer replaces the error of a newer one |
