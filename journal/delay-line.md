# A 100 Gbps link on one machine: the delay line

## Problem

The target is an exchange at 100 Gbps and 45 ms, on a machine whose 32 cores the ranks and relays need. The
[packet emulator](link-emulator.md) copies each byte out of the kernel and back. Bare TCP costs it 2.3 to 2.4 CPU-seconds for each GB, which would be
40 cores at 30 + 13 GB in 2.4 s. At 25 Gbps each way, bare TCP took 1.31 times the floor through it.

All figures are from otherwise idle 32-core AMD EPYC virtual machines with Linux 7.3, of `farlink bench` with three exchanges. Unless a range
is given, each is one run. The machine's host had other tenants, and equal runs differ by up to 10%.

## Design

The kernel has no `netem`, no `fq` and no `queue` expression for nftables, but it has the iptables target `NFQUEUE`, which an nftables rule can call. A
queued packet stays in the kernel. A thread gets its length and 40 bytes of headers, and later releases it.

| Choice | Reason | Alternative, not built |
| --- | --- | --- |
| The queues are in a router's namespace | The threads and rules do not depend on the hosts, and survive a gateway's restart | A queue at each receiving host saves a hop, and keeps a lost gateway's packets in flight, but needs sockets for each host and thread |
| A rule marks each packet with a symmetric hash of its ports | A connection's data and acknowledgments meet in one thread | The target's own balancing hashes only addresses, so two hosts would get one thread. Balancing by processor reorders a connection |
| A queue for each direction and thread | Delivery times ascend in it, so one batch verdict releases all due packets | A verdict for each packet allows faults on one gateway's link, but older kernels search a list for each |
| The packet emulator's `Bottleneck` takes a train of packets | Rate, queue, cuts and lateness are written once | |
| Netlink messages are encoded here, on `netlink-packet-core` | The testbed needs no external tool | `netlink-packet-netfilter` has no queue messages, and needs an older version of the core crate |

## What each change gained

Bare TCP on 250 BBR streams, 30 GB out and 13 GB back at 100 Gbps, MTU 9000. Times are of the second and third exchange, divided by the floor.

| Version | Time | Emulator s/GB | Late packets |
| --- | --- | --- | --- |
| First: BIG TCP on the interfaces, 13 threads, 200 µs, paced to 98% | 4.15, 4.71 | 2.92 | 70% |
| … without BIG TCP | 3.79, 4.69 | 2.96 | 69% |
| … 6; 9; 16 threads | 10.0; 7.2; 1.5 | 3.08; 3.28; 1.56 | 76%; 73%; 26% |
| … 180; 400 streams | 2.0; 5.3 | 1.42; 3.60 | 41%; 75% |
| … Reno | 1.44, 1.37 | 0.92 | 32% |
| **… `tcp_tso_rtt_log` raised** | 1.05, 1.04 | 0.26 | 0% |
| The same on another machine | 1.07, 1.07 | 0.27 | 3.5% |
| **… paced to 100%** | 1.03, 1.03 | 0.27 | 1.0% |
| … paced to 103% | 1.03, 1.02 | 0.28 | 0.6% |
| Paced to 100%, without BIG TCP | 1.22, 1.42 | 0.76 | 15% |
| Paced to 100%, 5; 8 threads | 1.08; 1.03 | 0.19; 0.22 | 33%; 2.8% |
| **Paced to 100%, every 400 µs** | 1.02, 1.05 | 0.24 | 3.1% |

**The wrong guess was that BIG TCP alone makes packets large.** It changed nothing. TCP sizes an offloaded packet to 1 ms of its stream's pacing rate,
and adds the interface's maximum only on paths of well under a millisecond. With 4 MiB send buffers, 100 Gbps need about 200 streams, whose packets have
50 KB at best. The likely reason for the collapse is a feedback: a late emulator lowers BBR's estimates, which shrinks the packets further. The profile was flat,
with no function above 2.3% of the machine. `tcp_tso_rtt_log` moves that threshold, and belongs to a network namespace.

The setting is not a default, so it could flatter Farlink. It does so by little. With `--case 40-gbps --relays 4 --bytes 6GB`:

| Version | Time | Relays s/GB | Emulator s/GB | Late packets |
| --- | --- | --- | --- | --- |
| Default `tcp_tso_rtt_log` | 2.22, 2.29 | 0.77–0.82 | 0.51 | 5.2% |
| Raised | 2.15, 2.10 | 0.74–0.78 | 0.47 | 1.0% |
| **… every 400 µs** | 1.91, 1.91 | 0.72–0.75 | 0.39 | 0.1% |
| … every 200 µs, without netfilter calls on the LAN's bridge | 1.94, 1.88 | 0.67–0.74 | 0.46 | 0.4% |

The last two rows ran while the host was less busy, so they are to be compared with each other. The bridge's setting was left, because its gain is within the noise.
Eight threads are 0.05 s/GB cheaper than thirteen, but five are already overloaded by bare TCP, and Farlink costs the delay line twice as much. So there is one for
each 8 Gbps. They cost 0.64–0.72 s/GB, or 3 cores, while Farlink uses a quarter of the 100 Gbps link, and 0.32–0.36 at 25 and 40 Gbps. At 10 Gbps, bare TCP costs 0.20 s/GB,
against 2.29 on the packet emulator, with the same time of 1.007.

## What remains between bare TCP and the floor

The final version takes 1.01 at 25 and 40 Gbps, 1.02 at 100 Gbps, and 1.05 with 30 GB each way at once. The first exchange takes 1.10 to 1.14, for slow start.

In every run of `--case kilometer --mode tcp`, the third exchange took 1.10 to 1.14. That is BBR, not the delay line: 10 s after its last minimum of the
round trip, a stream pauses for 200 ms to measure it again, and streams that connected together pause together.

| Run | Exchanges ÷ floor | Slow ones run at |
| --- | --- | --- |
| Idle for 1.55 s between exchanges | 1.11, 1.02, **1.10**, 1.02, 1.02, 1.02, 1.02, 1.02 | 10 s |
| Not idle | 1.14, 1.03, 1.02, **1.10**, 1.03, 1.02, 1.03, **1.08**, 1.03 | 10 and 20 s |
| Idle for 3 s, which covers the tenth second | 1.11, 1.02, 1.03, 1.03 | |
| Not idle, CUBIC | 1.11, 1.02, 1.02, 1.02, 1.02, 1.02 | |

The first row is the best of three runs. In the other two, the host withheld the processors for longer, 1.5% and 2.4% of the packets were late, and the exchanges
beside the first and the third took 1.03 to 1.08, and once 1.14.

The streams' states were not traced; the timing and CUBIC are the evidence. A relay's streams also connect together, so a target of 1.10 has to allow for this
pause or avoid it. CUBIC has its own cost: after each idle period of 1.55 s it took 1.09.

## An ordinary user's limits

| Limit | Options | Chosen |
| --- | --- | --- |
| Pipe quota | It is counted by user. Root without capabilities, or one user for all, would make eight gateways share one quota | A random unassigned user id for each host. It keeps `CAP_DAC_OVERRIDE`, because the executable and the logs may lie in root's directories |
| A quota above the default | The setting is global; this machine's is three times the default | The testbed holds the excess in empty pipes of that user. A few large pipes failed: a size above `fs.pipe-max-size` needs `CAP_SYS_RESOURCE`, which root lacked here. They have 1 MiB each |
| No BBR | The list of allowed algorithms is global, and limits a namespace's default. `FARLINK_CONGESTION_CONTROL` states a preference, so a relay would never see a refusal | The routes select CUBIC, and a seccomp filter refuses `TCP_CONGESTION`. It cannot read the name, so it also refuses Reno and CUBIC, which a real machine allows |
| `rmem_max`, `wmem_max` | Global | Left and printed. They bound only explicit buffer sizes, which today only the UDP transport requests |

## Measuring the job

- **Faults.** The testbed counted each exchange's worth of link bytes as one exchange of a program. The relays' own measurement traffic adds to those bytes: in a
  small run at 11 Gbps, faults for four exchanges all fell into the first two. The benchmark's program now appends a byte to a file as each exchange starts.
- **Sender and receiver.** A rank does both in the same threads. With unequal directions, the two sites' totals are two equations for the two costs. Three runs of
  `kilometer` gave 1.81–1.93 and 1.42–1.50 s/GB, with the idle polls of 48 ranks. `one-pair`, which measures them directly, gave 1.01 and 0.94.
- **Computing ranks** spin until their thread's processor clock has advanced. That needs no calibration, but misses competition for caches and memory.
- **`shared` attachment** finds a node's forwarder by network namespace, and a launcher runs all ranks of a site in one. So `kilometer-shared` loads one forwarder with
  the traffic of a whole site. Its first exchange took 46 s, and the shares of the forwarder and of CUBIC in that were not separated.

## The hosts' settings

Each host's `wan` is a veth pair to a router's namespace, which has one thread for each 8 Gbps. The hosts use BIG TCP and `tcp_tso_rtt_log = 20`.
With `--unprivileged`, the testbed occupies what a pipe quota has beyond 64 MiB. With `--without-bbr`, the hosts' routes select CUBIC, and every `setsockopt(TCP_CONGESTION)` fails.

## What the delay line lacks

- It hides the cost of each wire packet, because hosts send TCP packets of up to 512 KiB. The MTU sets only the segment size and the charge for headers.
- A full queue drops all segments of such a packet, so `--loss` needs the packet emulator.
- A lost gateway's packets in flight are dropped with it.
- It has no firewall and no faults on one gateway's link, so `farlink run` does not offer it.

Without its requirements, `bench` says so and uses the packet emulator. With `--unprivileged`, `net.core.rmem_max` and `wmem_max` remain the machine's, and `bench` prints those above 212,992.
