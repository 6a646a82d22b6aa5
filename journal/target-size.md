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

All runs were on one set of 64 virtual machines with 4 cores, 45 ms apart, with 16 compute machines a site. Their network is a tunnel with an MTU of 60,000. Relays had `--threads 2`, and TCP used BBR.
With 16 gateways, an exchange had 30 GB and 13 GB in 388,000 messages, and with four 5 GB and 2.2 GB in 245,760. *Before* is commit `7f051229`, and *after* is `67a79876`.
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
mostly in the kernel, and still was 50 s later. A run of 5,760 processes stalled in the same way, and so did two of three runs of 2,880, with 4,500 to 9,000 connections a second on each machine.
The cause was the [local path's probes](bug-probe-overload.md).

## Real MPI ranks

The runs above have rank engines, which lack the MPI library, the local path and a process each. One machine holds neither 17,280 processes nor the cores that 100 Gbps need beside them.

1. Where does the time of the main job go with 1,920 + 15,360 MPI processes, at the highest rate that bare TCP shows the machines to carry? What bends first beyond that?
2. Do those ranks keep their promises through a gateway's power loss and a partition? Does `farlink launch` recover from a destroyed compute machine within 60 s, with `rank_timeout = "30s"`?

### The method with MPI

The virtual machines have 4 cores and a tunnel with an MTU of 60,000, and their processors differ by up to a factor of two. Of the compute machines, 60 have 32 ranks and 120 have 128.
`FARLINK_NODE` divides them into 480 + 480 nodes with a forwarder each. Relays and ranks run without root, with default settings, on the machines' default of BBR. Clocks are set from one machine before each run.

The MPI is MPICH 4.0.2 with the device `ch3:sock`, which connects on first use and sleeps in its waits. No launcher was available, so a script on each machine starts its ranks under `farlink exec`, and
they find each other through a PMI-1 key-value server. Those scripts are not part of the repository. The native channel is off, because hosts have more ranks than processors.

`exchange.c` runs with `--wait waitall --threads`, timestamps around its phases, and a lead time of 1.5 s. Its plan is that of `farlink bench --ranks 15360 --pairs 1920 --shape surface-fields --bytes 30GB --return-bytes 13GB`,
with the first site's ranks taken modulo 1,920. So 1,666 + 3,398 ranks have bulk data.

Bare TCP has about 16 streams through each gateway in each direction, and the return direction sends 13/30 of what it has received. With 120 to 240 streams each way it was slower than Farlink, so the runs with 4 and 8 gateways have no control.

### Runs with MPI

The join counts from the launch to the last return of `MPI_Init`. In the last two rows, 5 to 8 s of it passed before Farlink's part began.

| Commit | Ranks | Gateways a site | Join (s) | Exchanges (s) |
| --- | --- | --- | --- | --- |
| `6c76e3f8` | 192 + 1,024, on machines with 8 cores | 4 | 26.5 | None: 10,000 connection attempts a second on each machine, whose processors were 30% idle |
| `7cffa6c2`, the first [backoff of probes](bug-probe-overload.md) | 192 + 1,024 | 4 | 3.6 | Three of 4 GB |
| | 1,920 + 15,360 | 32 | Not within 110 | Runs of three or four consecutive machines made up to 27,000 attempts a second each |
| `17587dc5`, with a budget of retries | 192 + 5,120, at 64 a core | 4 | 12.0 | Two of 4 GB |
| | 1,920 + 15,360 | 32 | Not within 110 | Five machines had up to 54,000 sockets, many of them dials to every relay |
| | 1,920 + 7,680 | 32 | 6.8 | 10.7, 10.6, 11.6. In a run with `bulk_transport = "tcp"`: 13.0, 12.7 |
| | 1,920 + 15,360 | 8 | 16.0 | 26.2, without a tail: 90% of the machines took 25.9 |
| `312301ad`, with a backoff of dials to relays, and [a change of the windows](where-the-time-goes.md#at-full-size-on-244-machines) | 1,920 + 15,360 | 32 | 49.6, 18.8, 15.3, 15.0 | [The table](where-the-time-goes.md#at-full-size-on-244-machines) |
| | 1,920 + 15,360 | 16, at 16 Gbps | 16.0, 31.7 | 15.55 and 18.31, which are 1.04 and 1.22 × the floor. The second run had faults |

**Wrong guess:** that 5,120 ranks at twice the density would show what 15,360 do. That run had 4 relays, and the remaining storm grew with their number.

**The join still has storms, which now end.** In the join of 49.6 s, three machines made up to 5,700 attempts a second, until 30, 41 and 47 s, and all other ranks waited for them.

**Finalize takes 7 to 12 s.** With 8 gateways, the larger site needed 4.5 s, in which the local path's threads had a third of the processors. The smaller site needed 9 s, in which the machine of rank 0 sent and received 50,000 packets a second.
That rank had exchanged messages with all 1,920 of its site. In the campaign, which has no such rank, the same site needed 2.6 s. The likely cause is that finalize's summaries take every open connection; it was not verified.

### Faults with MPI

All have 1,920 + 15,360 ranks, and each row is one run. The first and the last are of `17587dc5` with four gateways a site. `exchange.c` checks delivery, order and that no call fails; no history was recorded.

| Faults | Outcome |
| --- | --- |
| A gateway is cut off and loses power in the first exchange, and the sites are partitioned for 20 s in the second | All 536,408 messages verified. The exchanges took 59.4 s and 88.8 s, with the remaining three gateways at 1.8 Gbps each in the first |
| With the last commit, 16 gateways and 16 Gbps: a power loss 4 s into the first exchange, and a partition from 25 to 45 s | All 536,408 messages verified. 90% of the machines had finished at 15.9 s. One with 72% withheld was the only one of its site to meet the partition, and finished at **68.4 s**. The second exchange took 1.12 × the floor |
| A machine with 128 ranks is destroyed under `farlink launch`, with the example's model and settings | The second attempt continued from checkpoint 20 on a spare machine. The final checksum equals that of a sequential computation |

The starved machine was 2% idle, and handled 5,400 packets a second each way, against about 600 on the others. So it spent its few cycles on short packets, and hardly on payload.

| After the machine's loss | Seconds |
| --- | --- |
| The failure ends the ranks | 32 |
| The next attempt starts | 36 |
| All ranks have joined | 51 |
| `MPI_Comm_split` has returned | 56 |
| All ranks have their checkpoint, which one rank scatters (503 MB), and have made a step | **63** |

So the job is joined again within 60 s, and computes 3 s after that limit. With 192 + 1,024 ranks, the first step came after 38 s.

In the first run, `farlink status` named the lost gateway, and the link during the partition. Three of its 24 answers were `STALLED` for ranks without a fault:
one just after the join, one before the first exchange, and one for 27 ranks of one node in the second.

## With the bounded failure detector

### Questions

The [present site-local detector](bounded-failure-detector.md) has run with 1,200 processes on one machine, which holds no more.

1. Do 1,920 + 15,360 MPI processes get through the join, exchanges, a slow machine, a cut within a site, a gateway's power loss and finalize? Does a destroyed machine give errors in time?
2. Where does the exchange's time go, and that of the slowest control messages of up to 8 KiB, beside the machines' own delay under the same load? Bare TCP needs 32 + 32 gateways for 40 Gbps.
3. What do the changes that follow from that table gain on separate machines?

### The method of these runs

The machines, MPICH and the launch are those of [the earlier runs](#the-method-with-mpi). The program is another, from an independent, model-run test, and is not part of the repository. It verifies every word,
and starts each exchange at a multiple of 5 s. A rank blocks in `MPI_Waitall`, unless it has control messages: those ranks poll every millisecond. Control messages have a fixed schedule, and count from it until 90% of the machines have finished.
Each machine's clock is compared with one gateway's before a run, by the fastest of 12 round trips.

Bare TCP has 480 streams each way, on fixed routes through two gateways, and sends 60 GB and 26 GB. Its rate is what the compute machines receive from the third to the eighth second.
For the machines' own delay, each compute machine sends ten datagrams a second through two random gateways to a random machine of the other site. An ordinary process forwards them.

### Before the changes

At commit `9f049e24`, with default settings and without root.

**One slow machine stalled the job.** All 17,280 ranks joined in 21 s, and the first exchange took 8.6 s. The hypervisor withheld 50 to 70% of one machine of the large site, which until then had 6,600 sockets and dialed nothing.
Within 2 s, as the second exchange began, it had 14,800 sockets, and soon 33,000, with 1,000 to 4,000 connection attempts and up to 45,000 packets a second. It had not recovered after 8 minutes,
when it had 253,000 half-open connections from its site, and 2,000 dials to relays. `farlink status` named its 128 ranks as unheard. No fault was needed. So the bounds of each rank's probes and dials did not bound a host's.

**Wrong guess:** that 1,200 ranks on six cores of one machine had shown the overload to be gone. There all ranks are equally slow, and here 15,000 fast ones wait for 128.

The second run left out that machine and three more. It took the ranks through the join, [seven exchanges](where-the-time-goes.md#at-full-size-with-the-bounded-failure-detector), a gateway's power loss, a cut within the large site, and finalize.
The records of 16 of its machines were not retrieved. The 15,232 ranks of the others verified every byte, and exited with 0.

### After the changes

At commit `84f1dab3`, on 250 other machines. [The table](where-the-time-goes.md#at-full-size-after-the-changes) has the exchanges. Each row is one run.

| Event | Outcome |
| --- | --- |
| The hypervisor withholds about 70% of a machine with 128 ranks | It keeps about 8,000 sockets and dials 50 to 110 times a second. The exchange takes 33 s. The earlier commit, in the next run, collapses on that machine |
| A gateway's power loss, a cut within the large site, and finalize | Every byte verified. All 17,152 ranks whose records were retrieved exited with 0 |
| A machine with 128 ranks is destroyed in an exchange, with `failure_timeout = "30s"` | Both sites named one of its ranks. The small site's ranks exited 33 to 38 s later, and the large one's 36 to 45 s later. The time of the error itself was not recorded |

In the last run, one rank ended with SIGSEGV instead of status 1, during its site's abort and after the harness's key-value server had gone. No core was kept, so it is unknown whether Farlink or MPICH crashed.

## The time of the error

### Questions

The last run at the target's size did not record when each rank got its error, and the detector, the forwarders and the link's liveness have changed since. One machine holds about 1,200 ranks.

1. Does each of 1,920 + 15,360 MPI ranks get its error within `failure_timeout` + 3 s of a machine's loss, and not before the timeout? Does a rank crash in the abort again?
2. Does that size still get through the join, a slow machine, a cut within a site, a gateway's power loss and finalize?

Neither question needs the target's bandwidth, so the run has 4 + 4 gateways and exchanges of 2 GB.

### Answers

The build had the changes of the commit "Regain the rate beside late ranks, and limit inline payloads on a slowed link" and of its two predecessors, of which [two were later undone](bug-black-hole-before-a-cut.md).
The 72 compute machines had 8 cores and 240 ranks each, as 480 + 480 nodes, and the gateways 4 cores. None was left out. Only `failure_timeout = "30s"` was set, and the processes ran as root.
MPICH and the program are those of the last runs; in the second run, an error handler recorded its time. Each row is one run.

| Event | Outcome |
| --- | --- |
| The join | 17.1 s and 13.5 s |
| Exchanges without a fault | 2.7 to 3.9 s |
| A process takes 70% of one machine for 20 s | 3.1 to 3.9 s |
| 20 of the large site's 64 machines are cut off for 5 s | 7.5 s, and the next one 3.0 s |
| A gateway is cut off and loses power | 3.4 to 3.9 s |
| Finalize, without that gateway | 3.1 s. All 17,280 ranks exited with 0, so each had verified all 19 exchanges |
| A machine is cut off and destroyed | **All 17,040 other ranks got their error 31.9 to 32.0 s after the cut began**, which took up to 0.6 s to apply. Both sites named one of its ranks. Every rank exited with 1, and none crashed |

The times of the first run lack the records of the machine that the second destroyed.
