# Runs on separate machines, and long runs

## Problem

Every earlier result came from one machine: one clock, one kernel, one MPI transport, and runs of a minute. The figures
of the runs below are in [the earlier measurements](earlier-measurements.md#separate-machines-with-earlier-protocols).

## Recording a history without a coordinator

The testbed's ranks take commands over a Unix socket. A coordinator over TCP would be cut off by the partitions under
test, so ranks now agree on each exchange's start through an allreduce, and write their own files. That puts a
collective and the local path's TCP under every fault, which found the second and third defects below. A rank reads the
wall clock only at its launch, so a clock step cannot distort the history.

## What broke

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| An MPI job on 24 machines hung within 12 exchanges | MPICH's OFI transport returns a probe's status with the cancelled flag set at random. Farlink leaves the source of a cancelled status alone, so it reported the site's native rank. The next receive waited for the wrong rank, or took its message | Clear the flag after a native probe | `endurance_exchange_passes_under_mpich`. A spanning communicator no longer uses native probes |
| A compute machine that was cut off for 20 s failed the job, with a timeout of 30 s | TCP's backoff: the local path's next SYN or retransmission came after the verdict | `TCP_RTO_MAX_MS` of 1 s, and a verdict slack that covers it. Probes are more frequent, to stay within 3 s | `scenarios/node-pause-near-timeout.toml` |
| The checker called 95 errors unjustified after a node loss | They were `MemberFailed`, which quotes another rank's error as text. The workload recorded no cause for it | It gets the cause of the error that it quotes, if some rank recorded that one | `member_failure_has_a_cause_only_if_a_rank_recorded_the_quoted_error` |
| The first message after join took 1 to 2.9 s | Each site's first rank sent 480 tables of 480 contacts through each of four relays, and its message queued behind them | Short contact lists, through one relay. The first allreduce now takes 0.15 s | The tests of large sites |
| A relay grew from 75 to 154 descriptors in 25 minutes of faults | The stream count followed spikes of the capacity estimate, and never fell | The count ignores spikes: 73 throughout | `scenarios/full/endurance.toml` |
| 1.28–1.57 × the floor at 3 Gbps, where bare TCP carried 2.95 Gbps; 1.03–1.14 × at 1.5 Gbps | Scheduling jitter of 5 to 15 ms counted as a queue, and relays settled at unequal rates (220 and 1,000 Mbps). Small grants then cost up to 130 control frames a message | [Rate control](rate-control.md) that tolerates jitter, and single receipts: 1.01 × at 2 Gbps | `jitter_does_not_lower_the_rate` |
| The testbed reported a crashed relay | A gateway loses its interfaces just before its relay dies, and a relay that was starting could not listen | An exit on a dead machine is no crash | None: the window is a few milliseconds |

On 328 machines, before that change of the rate control, exchanges took 1.5 × the floor, and 2.2–2.9 × after the loss of
a gateway, with the gateways at 80% of their processors. That run also had a partition of 13 s, and the checker passed it. With
the new rate control, 328 machines took 12.16–12.26 s at 2 Gbps, and 12.35 s with the loss of a gateway. The gateways
were as busy as before. The job ended before that run's partition was due.

### Keepalive

A node that was paused for 2.9 s, with a timeout of 3 s, still failed the job in 11 of 24 runs. An idle connection was
aborted 2 s after the timeout, counted from its last answer, so its last probe could leave before ARP had recovered.
With 3 s, none of 24 failed. Keepalive ticks are a second apart, so this delays the report of a cut between just two
hosts to as late as 4 s after the timeout; a late error costs less than a lost run. The probes of the ring still report
a lost host within 3 s. `scenarios/node-pause-while-idle.toml` depends on the ticks' phase, and failed one of four runs
before the change.

### Wrong guesses

- The MPI hang looked like a lost message: MPICH's source ignores whether the network half of a cancelled wildcard
  receive had matched. Three native tests of that race, with 3,000 attempts for each transport, lost nothing. Printing
  each probe's result showed the wrong source at once.
- An earlier hang in `MPI_Finalize`, under Debian's MPICH 4.0.2 with UCX over TCP, also occurs without Farlink.
- The stall after join looked like a dropped frame and the resend timer of one second. The ranks' event times showed
  that it grew with the duration of the join.

### Older kernels

`TCP_RTO_MAX_MS` exists since Linux 6.15. The wide area avoids the backoff by replacing connections, but the local path
has no resend layer, so it cannot. Raising `TCP_USER_TIMEOUT` step by step would cap the timer on any kernel, but a
pause of the process would then end the connection. Neither was built. The local path has since
gained [resumable streams](local-path.md#cuts-resumable-streams), which replace the option and the keepalive timeout above.

## Counters near 2³²

| Option | Cost |
| --- | --- |
| A build feature or a job setting | A second wire format, which few tests would run |
| **Always start there** | Up to 4 more bytes for each sequence number or count in a frame, which a long run pays in part anyway |

With the second, every test crosses 2³² within four messages of a pair and 64 KiB of a connection. Nothing broke.

## Memory

A relay's resident memory rises in steps over the first minutes. To tell a leak from a high-water mark, `mallinfo2` was
sampled in two relays under three times the endurance scenario's fault rate. The bytes in use rose from 9.6 to 10.2 MB
and from 12.6 to 13.8 MB in two minutes, and by less than 0.15 MB in the next four, with about 500 faults. The buffer
pool keeps up to 16 MiB a process, which is the likely cause of the steps.

The first MPI endurance run had ranks of 50 to 88 MiB, five of them beyond the growth limit of `resources.py`. On a later
build the same run stayed at 29 MiB. Compression changed in between; the cause was not isolated.

In the hour at full size, the 90th percentile of the control latency rose from 44 to 83 ms while the median fell. That
was the drift of unsynchronized clocks: half the sum of both directions stayed at 29 ms for the pairs of machines.

## The main job through MPI at 10 Gbps

A machine's tunnel carries about 1.2 Gbps each way, so earlier runs scaled the link down. Scaling the gateways up works too.
These have four or five exchanges, with 24 compute machines a site:

| Gateways a site | Exchanges ÷ floor |
| --- | --- |
| 16 | 1.33, 1.05, 1.04, 1.09 |
| 24 | 1.18, 1.08, 1.05, 1.04 |
| 24, another set: e35cb85, before the work on the data path | 1.23, 1.17, 1.05, 1.05, 1.05 |
| The same set, after it | 1.12–1.41 for the first exchange; 18 of the 20 later ones 1.04–1.06, the others 1.14 and 1.20 |

With cores for every rank's work, the cheaper data path does not show. The first exchange is slow before and after it. In the one run
that was examined, a site sent 1,444 MB/s into a link of 1,250 for half a second, 83 peers were suspected, and it then
fell to 1,072 MB/s. That suggests the probing that the first payload starts, by 24 relays at once; no change was tried.

No launcher spanned the machines. Each machine started its own 20 ranks with `PMI_PORT` and `PMI_ID`, against a small server
for each site that implemented only the key-value store and the barrier of PMI-1. MPICH used OFI over TCP. The clocks were set
from one machine before each run, by the fastest of twelve round trips.
