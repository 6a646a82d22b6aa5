# The target's size on separate machines

## Question

The figures for more than 4,096 ranks, and all runs under faults on separate machines, are of earlier protocols. Since then the
control lane, the rate controller, the frames and the relays' runs have been replaced. One machine of 32 cores cannot repeat them: 960 node threads,
the relays and the link emulator would compete for its cores, and it has one kernel and one clock.

1. Do 1,920 + 15,360 rank engines join within 5 s against real relays?
2. Do they exchange 250,000 messages within 1.10 × the floor, at the highest rate that bare TCP shows the machines to carry?
3. Does that hold with a relay kill and a gateway's power loss, and does every byte arrive after a partition?
4. Is `farlink status` right at that size?

If those are answered: the same for 122,880 engines, and for as many real processes as fit.

## Method

All runs were on one set of 64 virtual machines with 4 cores; [scale.md](../docs/scale.md#measurements) describes them. *Before* is commit `7f051229`, and *after* is `67a79876`.
In between, `6afc27d5` fixed a forwarder that held its ranks' heartbeats for seconds after an activity report. That bug was found elsewhere, while these runs were in progress.
The link's rate is a cap on what a whole site sends, with a queue for each machine.

The control is bare TCP along the same three hops: each compute machine has one stream through each pair of gateways, which copy it. The return direction is paced.
The rates are those received from the fourth second on, so they omit the start and the tail that an exchange includes.

| Gateways a site | Cap (Gbps) | Out, back (Gbps) |
| --- | --- | --- |
| 16 | None | 21.0, 5.0 |
| 16 | 16 | 15.1, 6.9 |
| 16 | 10 | 9.9, 4.3 |
| 8 | 4 | 4.1, 4.0 |
| 4 | None | 4.9, 1.3 |
| 3 | 2.5 | 1.9, 1.0 |

The machines' capacity changed from minute to minute, because the hypervisor withheld up to 2.2 of a machine's 4 cores over a whole run.

## Runs

\* marks a relay kill, † a gateway's power loss, and ‡ a partition, whose 20 s are subtracted.

| Engines | Gateways a site, Gbps | `attachment` | Commit | Join (s) | Exchanges ÷ floor |
| --- | --- | --- | --- | --- | --- |
| 17,280 | 16, 10 | `shared` | Before | 0.9 | 1.028, 1.016, 1.013\* |
| 17,280 | 16, 16 | `shared` | Before | 0.8 | 1.095, 1.105, 1.045\* |
| | | | After | 1.4 | 1.078, 1.069, 1.088\* |
| 17,280 | 16, 16 | Default | Before, beside `status` in a loop | 2.7 | 1.42, 1.42 |
| | | | Before | 4.0 | 3.35 |
| | | | After | 5.6 | 1.24, 2.16 |
| 17,280 | 4, 2.5 | Default | Before | 1.8 | 1.09, 1.07\*, 1.18†, 1.24‡ |
| | | | After | 2.0 | 1.04, 1.07\*, 1.11†, 1.17‡ |
| 122,880 | 8, 4 | Default | Before | 6.3 | The first never ended |
| | | | After | 4.5 | 1.52, 1.09, 1.07 |

The join and the exchange meet their targets with `shared` attachment, and with the default on four gateways, also with a relay kill. **They miss them with the default on 16 gateways.**
After a power loss, the link's rate was above what bare TCP carried on three gateways, so those figures do not separate Farlink's cost from the machines'.

### `direct` attachment with 16 relays

The 1,920 ranks then have 61,440 connections. While idle, their gateways used 1.1 cores each, against 0.4 with `shared`.
The rate took 9 to 10 s to reach 14 Gbps, against 2 s with `shared`. The first guess was that `status`, which tests every route, caused the 1.42 of the first run.
The second run had no `status` during the exchange and the same slow start. In it the link then idled at 0.4 Gbps, waiting for one compute machine with half of its cores withheld. The exchange took 50 s, which overran the run's schedule.
The third run had both effects again.
The default depends on the rank count alone; the product of ranks and relays would be the better criterion. That change was not tried.

### `status`

It named the killed relay and the lost gateway in its next answer, and the partition too. Before the fix, three answers of these runs said `STALLED: no relay hears ranks ...`, each followed by one that did not:

| When | Ranks | Judgment |
| --- | --- | --- |
| At the end of a join of 2.7 s | 85 | The [allowance for a commit](bug-status-stalled-at-join.md) is 2 s at any size, which is the likely cause |
| In an exchange | 3 | Possibly true: their machine had 2.2 cores withheld |
| 3 s after the partition healed | 184 | The next line said that all 17,280 were connected. The cause was not isolated |

After the fix, none of the 38 answers of the run with faults said so outside the partition. The first within it said that of the whole other site, and the next one named the link.
Two answers before any fault were `DEGRADED`, for a gateway with 1.2 cores withheld.

With 16 + 16 relays and `direct` attachment, it took up to 12 s, and 9 of its 33 answers were `DEGRADED`, for single ranks or for a relay that had not answered within 2 s.

### 122,880 engines collapsed before the fix

One direction of the first exchange took 1.17 × the floor. The other still lacked 3% of its messages about 3 s later; one of its gateways had 1.8 cores withheld.
Meanwhile the compute machines, with 960 engines on each core, went from 40% to 100% of their processors, and ranks began to bypass their forwarders.
That continued for the remaining 70 s: about 90,000 bypasses and 11,000 lost connections for each 3,840 ranks. Relays grew from 75 to 243 MiB. No operation failed, and 0.5% of
that direction's messages never arrived. It resembles the [join that collapsed](short-frames.md#a-join-that-collapsed).

The same run after the fix had no bypass. Held heartbeats are therefore the likely trigger, but one run of each does not prove it, and nothing has changed that would end such a collapse.

### 9,600 real processes collapse

1,920 + 7,680 processes of `farlink rank`, with 30 and 120 on each core, were all connected 7 s after their launch. From 10 s on, every compute machine was at 100% of its processors,
mostly in the kernel, and still was 50 s later.
