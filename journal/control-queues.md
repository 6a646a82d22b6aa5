# Control messages of up to 8 KiB leave the queues of bulk data

**Problem.** After [the first fix](bug-control-message-behind-fields.md), a payload beyond the inline budget still had a simulated p99 of 167 to 470 ms, and 961 ms at the target's ranks for each relay.
On separate machines, messages of 136 B to 8 KiB had a p99 of 3 to 5 s beside 0.2 to 0.3 s for 64 bytes. The aim is 45 ms.

Figures are simulated unless they say otherwise: 10 Gbps, 45 ms, two exchanges, 2,000 control messages each way. *Large* is an eighth of the target: 240 + 1,920 ranks behind forwarders, two relays a site,
12.5 Gbps and surface fields. The whole target and 100 Gbps were not simulated, for lack of time and memory. *Mixed* sizes are log-uniform from 64 B to 8 KiB.

## Where the time went

The queues were removed one by one, and the slow samples sorted by their time in the exchange and by their kind of pair. There is no trace of single messages.

| Queue | Delay | Change |
| --- | --- | --- |
| The relay's rotation of ranks | Up to 500 ms at 480 ranks | **Urgent grants**, restored |
| The relay's queue of bulk frames | 40 ms | **Urgent frames** pass it, with half of the bytes (`frame_queue.rs`) |
| The pair's earlier small fields, and their envelopes in the relay's queue | Up to 500 ms | **The inline budget** has 5% of the link instead of 0.5%, and saves up 64 KiB |
| Resends, after the inline fields of all ranks had overflowed the control lane: 2,756 drops in *large* | 1 s | A payload above 8 KiB **ends the inline part of its burst** for a millisecond. Payloads of up to 1 KiB are exempt |
| The slow start of the control connection | Up to 50 ms, for the first 150 ms | The **second copy** of a long frame is an urgent bulk frame meanwhile (`control_load.rs`) |
| The rank's rotation of pairs, for a burst | Up to 500 ms | A **burst** is measured by its bytes, not at 64 KiB a message, and urgent frames do not use up the pair's share |

## Each change's gain

Control p99 in ms, for one seed. Each column includes those to its left.

| Ranks a site, bulk data, control messages | Before | Urgent grants | Urgent frames | Inline budget | All |
| --- | --- | --- | --- | --- | --- |
| 480, 3 GB, 8 KiB | 470 | 68 | 29 | 28 | 28 |
| … at an MTU of 1,500 with slow start after idle | | | | 48 | 38 |
| 48, 1 GB of small fields, 4 KiB | 167 | 76 | 88 | 66 | 38 |
| 48, 1 GB of surface fields, 4 KiB | 339 | 239 | 230 | 66 | 30 |
| *Large*, mixed | 961 | 886 | | 103 | 101 |

In *large*, 230 of the 232 samples above 45 ms belong to the first 350 ms of the first exchange, and messages of 64 bytes have that tail too (63 ms). The second exchange meets the aim.
Moving the second copies of short frames to the streams changed nothing there, so it is not the control connection. The end of the join is the suspect, and was not confirmed.

| Bursts beside 1 GB, two seeds | Before | Urgent grants | With the pair's share unused | And measured by bytes |
| --- | --- | --- | --- | --- |
| Surface fields, up to 30 mixed messages | 362, 404 | 378, 277 | 221, 141 | 67, 67 |
| Surface fields, up to 3,000 of up to 256 bytes | 576, 223 | 502, 227 | 492, 355 | 116, 74 |
| Small fields, up to 30 mixed messages | 153, 124 | 127, 108 | 115, 79 | 109, 82 |
| Small fields, up to 3,000 of up to 256 bytes | 514, 163 | 554, 135 | 181, 128 | 181, 128 |

The last two columns include the urgent frames and the inline budget. Bursts miss the aim. Beside small fields, the last 1 MiB of every pair is urgent too and shares their queue, and 3,000 messages exceed the envelope credit.

On three other seeds, with an earlier form of the second copy, the p99 of mixed sizes fell from 134–172 to 29 ms beside surface fields, and from 82–86 to 28–33 ms with 0.1% loss. That of 8 KiB at 480 ranks and an MTU of 1,500 fell from 442–491 to 36–38 ms.

**Real processes**, through MPI from C on 12 cores of a busy machine, at 3 Gbps with 900 MB and mixed sizes. Three seeds, alternately:

| Case | Control p99 before, ms | After | Exchange ÷ floor before | After |
| --- | --- | --- | --- | --- |
| 24 + 24 ranks, surface fields | 489, 629, 535 | 50, 57, 50 | 1.042, 1.037, 1.034 | 1.036, 1.037, 1.034 |
| 160 + 160 ranks that poll every 5 ms | 412, 458, 427 | 125, 67, 91 | 1.033, 1.035, 1.044 | 1.036, 1.036, 1.037 |

## Cost

An inline payload crosses the link twice. On those three seeds the second exchange took 1.018 to 1.023 times the floor instead of 1.013 to 1.024, and 1.027 to 1.032 instead of 1.029 to 1.031 with messages of 8 KiB.
At the limit of the budget, the copies take 5% of the link. A payload above 1 KiB that follows a field within a millisecond now takes the bulk lane, where it is urgent.

## Options that lost

| Option | Why |
| --- | --- |
| Only priorities on the bulk lane | The column "Urgent frames". On real gateways the bulk data also waits in sockets, where nothing can pass it |
| An equal part of the inline rate for each rank | 20 KB/s at 15,360 ranks and 50 Gbps, although few of them send control messages. Above 128 ranks, a rank now has up to 16 parts. A relay whose control frames exceed 15% of its rate reports a busy lane for 10 s, and the parts are then equal |
| Those 16 parts on any link | `join_and_heartbeat_bytes_of_a_rank_do_not_grow_with_the_site` failed: at 2,048 ranks and 100 Mbps the whole exchange was inline. They now need an equal part of 2 KiB/s, and a burst has only a second of that part |
| A burst of an equal part of the relays' memory | The same simulated gain, but 2 KiB at the target. A rank that is late posts several control messages at once |
| The second copy always on a busy stream | 64 to 128 ms on real processes, in the first case above at another time. A stream is late when processors are short, which leaves one useful copy |
| Letting a long chunk earn its whole length for small messages | Bursts of 30 fell only to 260 and 126 ms |

**Wrong guess.** The inline budget looked too generous, because fields flooded the control lane. It was too small for control messages at the same time: only the time of posting tells the two apart.

**Still open.** Fields with a tag each delay a control message beyond the inline budget, as before. Fields of up to 8 KiB only, from every rank of a large site at once, still put 16 KiB a rank on the control lane.

**Tests.** The four scenarios of `crates/farlink-sim/tests/control_queues.rs` each miss their limit without these changes. `frame_queue.rs`, `control_load.rs` and `inline_budget.rs` have unit tests.
Only those cover the report of a busy lane. The figures precede the limit of 2 KiB/s and the shorter burst, which apply above 128 ranks, and the simulated ones also moved the second copies of short frames.
