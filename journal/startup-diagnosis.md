# Diagnosing a job that does not start

## Problem

Two trials by a new user found that the tools named the wrong cause in three cases.

| Case | What was shown | Why |
| --- | --- | --- |
| One MPI rank hangs or exits before `MPI_Init` | Its whole site was missing, and that site printed nothing | The other ranks block in the native `MPI_Init`, and connect only after it |
| Another secret, at the site that cannot dial | `no answer`, with advice about firewalls | Its own attempts do time out. Only its listener sees the cause |
| A finished run | `finalizing`, for up to 1.75 s | A rank counts as heard for some time after its last heartbeat |

## Ranks that have not connected

The options were compared by reasoning; only the last was built.

| Option | Verdict |
| --- | --- |
| Join while the native `MPI_Init` runs | A site whose MPI then fails would end another that has waited hours for it. A spawned process would also claim its parent's rank |
| `farlink exec` reports each rank when it starts | A program that hangs before `MPI_Init` would count as present |
| A thread in the rank reports during the native call | It would resolve names and map memory while that call changes the environment and patches `mmap` |
| The rank writes to its join marker, and `farlink exec` reports that | Chosen |

Each report is a TLS handshake, so the first waits 1 to 2 s, which a normal start does not reach, and a site sends at most
500 a second. Reports expire, and never affect the join: a site that failed at its start can be submitted again while the other waits.

The first test of an early exit waited for MPICH's launcher to end the site. It never does, also without Farlink, if a rank
exits before it contacts the launcher. So the lowest waiting rank prints the cause, and a later SIGTERM does not replace it.

## Another secret

Showing the refusal as one more finding had left the wrong advice above it. It now replaces the dial error of each silent
peer, in the relay's engine, so `status`, `check` and the waiting ranks all have it. It does not fail the join, since
any client can provoke a refusal.

## The 2 s deadlines

Three tests had left the default suite because they failed on a busy machine. On 2 cores that 8 spinning processes share:

| Test | Time |
| --- | --- |
| A step after each of 20 half-open restarts | 0.33 to 0.44 s |
| `MPI_Abort` until the other site has exited | 0.30 and 0.31 s |
| 480 ranks reconnect | 2.77 s |
| The same, with the restored relay at nice −15 | 0.69 and 0.56 s |

Only the third failed. One thread of the relay makes all 960 handshakes, and competed with 480 rank threads and the
spinning processes, none of which run on a real gateway. At normal priority without the spinning processes it took 0.75 and 0.84 s.
So the test keeps the normal priority, and runs while no other test does.

## How `check` measures the throughput

To measure throughput, the relays fill both directions of the link with padding for 3.5 s, within `max_rate`, and `check` counts the bytes
that the other site reads in 2 s of that. It measures the directions whose source relays answer, so run it at each site.
A rate below half of `max_rate` is a warning. While a job is running, nothing is measured.

## What `status` asks and lists

`status` asks every relay on both addresses, for at most `--request-timeout`, and as long for the lookup of a name. Its table of runs lists the submissions that have not joined, and the last four runs.

- After `this site refuses connections from`, ranks keep waiting, because an unauthenticated client must not be able to end a job.
- `relay ... refused` stays until the relay admits a rank. `messages between` shows only the longest wait.
- `in its script after an earlier run` appears after 10 s if the waiting ranks are of the same site.
- `stopped waiting to join` and `no run began` mean that no exit status arrived: the ranks were killed with their `exec`, or their nodes were lost. A new submission replaces any ranks that are left.

With `--site`, the table of links has only those of that site. Faults at and between other sites are still reported.

## Rarer messages of `status`

| Message | Cause and remedy |
| --- | --- |
| `no answer` | A firewall drops the port, or the gateway is down or paused. At a site that cannot dial, the other site's relay may also never have started |
| `it was connected until ... ago` | The port was open, so the relay or its gateway is probably down |
| `Network is unreachable` | Expected on a compute node for another site's relays. Use `--site` |
| `this site refuses connections from ...` | That gateway has another secret, job file or version. Ranks keep waiting |
| `the job files differ in ...`, `the protocol versions differ`, `relay ... refused` | Use [matching job files](../docs/job-file.md#what-the-copies-must-agree-on), and one release |
| `is unreachable from rank ...`, `no rank reaches relay ...`, `only one relay is reachable from ...` | Check the LAN between those nodes and that gateway |
| `messages between ... have waited` | Nothing has passed between two nodes of a site for 3 s. Their network is cut, or loses large packets |
| `connect by TCP but not by UDP` | With `bulk_transport = "udp"`, a firewall drops UDP |
| `in the site's own MPI_Init` | They wait for the site's missing ranks. If none is missing, the site's MPI is slow or stuck |
| `ended (...) before it joined`, `stopped waiting to join`, `and no run began` | That site's start failed. Submit it again, and without [labels](../docs/operations.md#labels) also the sites that waited |
| `in its script after an earlier run` | A script under `exec` failed between two of its programs |
| `in a later submission, ...` | A start has failed beside a silent run, which may be paused or dead |
| `a run of this job is already in progress`, or a rank's message about another submission | The site was [submitted twice](../docs/operations.md#submissions), or a rank of the previous run is alive. `status` shows the connected ranks |
| `two processes run as relay ...` | A replaced relay still runs. Stop it |

A link is `STALLED` after 2 s without progress, or up to 13 s if it is very slow. A client of another release makes the status `DEGRADED`. With a label that was used before, `--label` gives that earlier run until the new one reaches a relay.
Rank numbers are those of `MPI_COMM_WORLD`, and `(its rank 1)` gives that of the site's launcher. In JSON, a rank set is a list of `[first, last]`. `--ranks` lists up to 18 waits of each site.

## What `check --program` reports

`--program` names an executable's MPI library, without running the program. It fails for an unsupported or statically linked MPI, a missing library,
another architecture, or set-user-ID. It warns in these cases:

- The program imports [functions that are refused across sites](../docs/mpi.md#unsupported-calls). It works if it calls them only within a site, or never. Open MPI 4's C++ header imports six by itself.
- Open MPI's private structures are unknown, or that library does not initialize as a single process on this host.
- The file is a script, or links no MPI. Pass the file that does: mpi4py's `MPI.*.so`, or the `libmpi*` that the program loads.

A measured rate below half of `max_rate` is a warning of `check`.
