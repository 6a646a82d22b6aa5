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

## The columns and the causes

| Column | Meaning |
| --- | --- |
| Run time | The time since all ranks joined |
| Waiting | The time during which a rank had an incomplete send or receive across sites, averaged over the site's ranks. It includes computation that overlaps non-blocking operations |
| Messages, Sent | What the site's ranks sent to other sites, before compression |
| Saved | The part of Sent that [compression](../docs/compression.md) removed |
| Resent | Payload that was sent again after a loss or a timeout |
| Disruptions | How often a rank lost a relay, a connection or a route, for the rank that saw the most. Losses less than 5 s apart count once |
| Unreceived | Messages that the site's ranks had not received when they finalized, from any site |

`Why ranks have waited` lists each cause that has applied for a tenth of the run; a run of less than 20 s needs more. In JSON they are `waits.delays`.

| `cause` | Meaning |
| --- | --- |
| `link` | The link was down, or data was queued at its capacity or at `max_rate` |
| `relay`, `rank_throughput` | Data was queued under [another limit](../docs/operations.md#memory-and-the-limits-of-the-rate) |
| `late_site`, `late_ranks` | That site, or up to 8 named ranks, spent less time in blocking calls than the others. A rank that polls looks the same |
| `round_trips` | Every rank was blocked, with no data queued |

`status` and `check` name what has limited the last second of transfers, unless that was the link or a wait for `send_buffer`:

| `cause` | Limit | Remedy |
| --- | --- | --- |
| `max_rate` | The job's `max_rate` | Raise it |
| `relay_memory`, `peer_memory` | The memory of the source's or of the destination's relays | Raise `relay_memory`, or add relays |
| `senders`, `receivers` | Ranks write or read more slowly than the link carries | Leave a processor of each node free, and check the LAN |
| `streams` | No stream between the relays accepts more | Raise `tcp_rmem` and `tcp_wmem`, open the ports for UDP, or add `--threads` |
| `processors` | The relays' timers are late too | Give them more cores, or add relays |
