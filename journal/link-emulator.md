# The link emulator and the testbed's isolation

## Problem

The exchange must be measured on one machine over 10 Gbps and 45 ms with a finite queue, while 960 ranks compete for the
cores. The kernel here has no `netem`. A gateway must be able to die without a reset, and a run must leave nothing behind
and need no root.

All figures: 32-core AMD EPYC virtual machine shared with builds (load average 10 to 12), bare striped TCP, 3 GB each way,
three exchanges (`examples/striped_tcp.rs`). "Late" is the fraction of packets delivered more than 2 ms after schedule.

## Packets or streams

Both are built, over one model of queue and rate.

| Link | 32 streams, MTU 9000 | 64 streams, 0.1% loss |
| --- | --- | --- |
| TCP proxy | 2.464, 2.455, 2.459 s | 2.523, 2.473, 2.520 s, no packet lost |
| TUN emulator | 2.745, 2.492, 2.522 s | 2.978, 2.572, 2.616 s |

The proxy is within 1% of the 2.447 s floor even in the first exchange, because it has no slow start. That flatters any
transport, so it only stands in where the emulator is not permitted, and every report names it.

## Writer threads

The first version had four real-time writer threads a direction, and slept at least 50 µs. Under loss the writers were 60 to
90% busy. The first guess was the copy into the kernel, but `perf` showed 7% there. The largest item, 24%, was
`_raw_spin_unlock_irqrestore`, mostly under `sock_def_readable`: waking the receiving thread, which is expensive in a
virtual machine. That cost belongs to the receiver's TCP stack, so it can be spread and batched but not removed.

| Setting | Four writers, 50 µs | Eight writers, 200 µs |
| --- | --- | --- |
| Paced, MTU 9000 | 5.9% late; 2.786, 2.567, 2.543 s | 0.6% late; 2.752, 2.529, 2.523 s |
| Paced, MTU 1500 | 16.9% late; 3.597, 3.024, 2.735 s | 0.5% late; 2.976, 2.642, 2.644 s |
| 0.1% loss, 64 streams | 33% late; 2.978, 2.572, 2.616 s | 2.3% late; 2.965, 2.627, 2.555 s |

The two changes were made together, and were not measured apart. The longer sleep adds at most 0.2 ms to a packet.

Each writer's queue is a FIFO, because one direction never reorders. A fault on one gateway would break that, since its
packets are due later than their neighbors'. A heap would wake a writer for every insertion, so such a gateway gets a second
link in series instead, with writers that start on first use.

## Processor time

`farlink bench` printed 3.6–4.3 CPU-seconds for each GB, while a profile gave the emulator 9% of the machine. The figure was wrong: it
divided the time of the whole run, with the relays' 4 s of link measurement and the ranks' start, by the bytes of the exchanges.
Counted within the exchanges it was 2.3.

A profile of the link threads showed 45% in context switches and wake-ups, and 19% in the two copies. Each reader woke for nearly every frame,
acknowledgements included, and 16 writers woke every 200 µs for about two frames. Three alternating runs of
`farlink bench --mode mpi --exchanges 3` on a quiet 32-core machine:

| Readers | Writers a direction | Emulator s/GB | Mean ÷ floor | Late |
| --- | --- | --- | --- | --- |
| Wake for each frame | 8 | 2.28–2.38 | 1.23–1.34 | Up to 0.3% |
| Every 200 µs while busy | 8 | 2.03–2.18 | 1.19–1.26 | Up to 0.01% |
| Wake for each frame | One for each 2.5 Gbps: 4 | 1.98–2.00 | 1.18–1.23 | Up to 0.04% |
| **Every 200 µs while busy** | **4** | 1.71–1.78 | 1.16–1.18 | Up to 0.04% |
| Every 400 µs, and so do the writers | 4 | 1.52 | 1.16–1.20 | Up to 0.05% |

The last row was rejected: it can add 0.8 ms to each direction, which is 16% of a 10 ms round trip, and gains half a core.

Fewer writers have less slack: at 5 Gbps on a machine with a load average above 130, 1.6–1.8% of the packets were late instead of
0.1–0.2% (two alternating runs), with the same exchange times. Huge pages for the frame buffers (`glibc.malloc.hugetlb=1`) gave
2.02–2.32 s/GB against 2.20–2.37 on that machine, which is within its noise.

What remains, in a profile on a busy machine: 30% context switches and wake-ups, also of the receiving relays; 25% the copies out of
and into the kernel, and the clearing of new socket pages; 15% user space; and the rest the kernel's work for each frame, much of it the
receiving gateway's TCP input, which a real gateway also pays. Data frames already average about 58 of the 64 KB that a TUN device allows.

Packets could stay in the kernel with `netem`, or with `fq` and departure times, or with a netfilter queue. This kernel has neither
queueing discipline, and no queue expression for nftables. An ordinary user cannot count on such modules, so none of these was built.
For faster links, and with root, the [delay line](delay-line.md) now uses a netfilter queue.

## Silent death

- SIGSTOP is not silent: the kernel keeps acknowledging.
- Removing the gateway's address from a namespace that it shares with the ranks would silence it, but its sockets would
  survive and resume after the "restart". Not built.
- Chosen: one namespace for each gateway, on a bridge. Power loss deletes its interfaces, and a restart creates a new
  namespace with the same IP and MAC addresses. Only nodes that a fault targets get a namespace, because 960 of them would
  fill the kernel's neighbor table.

## Cleanup

Signal handlers cannot cover SIGKILL, and a parent-death signal reaches only direct children, not those of `mpirun`. So the
program forks a supervisor before it starts any thread. It is a subreaper everywhere, and process 1 of a PID namespace where
that is permitted. Nothing has a name: namespaces are held by descriptors, and `/dev/shm` is a private mount.

## Mistakes

- A TUN queue length of 65,536 is out of range, and the first "emulator" figures were silently the proxy's. The label in the
  output showed it; the tests now assert the backend.
- `SIOCSIFTXQLEN` needs real root, so ordinary users always got the proxy. A test that runs as an unprivileged user found
  it. The netlink request for the same setting works in a user namespace.
- The runner ended once every rank that was not paused had exited. A rank paused past the timeout then never handed over its
  history, and the checker reported messages that nobody had sent.
- A site's bridge lost its carrier with its only gateway, and in `half-open-restart` no rank of the site was then heard for
  seconds. The likely mechanism is that the kernel evicts the ARP entries and repeats its request once a second, in step with
  the restarts. With restarts of 350 ms, 5 of 16 runs failed, and 0 of 20 once the bridge had a permanent port.

## How each fault is injected

| Fault | Mechanism |
| --- | --- |
| Kill or pause a relay or rank | SIGKILL, or SIGSTOP and SIGCONT. The kernel still answers |
| Kill a gateway or node | Its interfaces are deleted before its processes die, so no reset leaves. A restart gets a new namespace |
| Pause a gateway or node | SIGSTOP, and all of its packets are dropped |
| Cut the LAN; carrier loss | The machine's port leaves the bridge; the port goes down. Both need the emulator |
| Link faults on sites | The settings of the affected directions change. Packets already in flight arrive |
| Link faults on a gateway | A second link, between that gateway and the shared one |
| Competing traffic | Paced Reno flows through the same queue |
| Forget connections | Packets are dropped unless their flow's SYN came after the fault |
| Corrupt | The relay flips one payload bit for each signal from the testbed: one at once, then by `probability` for each 64 KiB |
| Sensor | The relay polls a file, whose reading rises to the critical threshold |
| Drain, terminate | The request of `farlink drain`; SIGTERM |

With user namespaces, a PID namespace ends every process of a run. Without them, a supervisor process kills every descendant.

## Calibration with bare TCP

The packet emulator at 10 Gbps, 45 ms and 3 GB each way:

```sh
cargo run --release -p farlink-testbed --example striped_tcp -- 9000 0 32 9.75e9    # MTU, loss, streams, pacing rate
```

On a 32-core AMD EPYC virtual machine shared with other work (load average about 10):

| Setting | Link floor | Three exchanges | Control p50, p99 | Late packets |
| --- | --- | --- | --- | --- |
| MTU 9000, 32 streams paced to 9.75 Gbps | 2.447 s | 2.752, 2.529, 2.523 s | 23.3, 30.3 ms | 0.6% |
| MTU 1500, 32 streams paced to 9.3 Gbps | 2.572 s | 2.976, 2.642, 2.644 s | 23.3, 33.4 ms | 0.5% |
| MTU 9000, 0.1% loss, 64 streams, not paced | 2.447 s | 2.965, 2.627, 2.555 s | 60.6, 234 ms | 2.3% |

At 10 Gbps each way the emulator's threads, which also run the receivers' TCP stacks, use about four cores. With 960 ranks
and real-time priority, at most 0.2% of packets were late.

## The accuracy and the limits of the testbed

It charges rate and loss for each wire packet, with 38 bytes of Ethernet overhead. Jitter does not reorder packets.
Reading and delivering can each add 0.2 ms. LANs have no added delay or limit.

The checker allows a rank 250 ms to record a result, so a machine that withholds the CPU for longer can cause a report of a late error.
Under root, relays get nice -5, and the emulator and their control threads real-time priority. The proxy lets peers see a dead gateway's connections close.

Several testbeds can run at once, and none leaves a process, namespace, port or file behind. The exception is a temporary directory, after SIGKILL of the whole
process group without namespaces.

With a program of the user:

- A program records no history, so the report judges only its exit statuses and the relays' memory. With `--json`, its standard output goes to standard error.
- A program that cannot start, or fails before the first fault, does not meet `expect = "fails"`. One that never joins passes no scenario whose faults wait for the join.
- `at` counts from when a relay first sees the joined run. `exchange` and `progress` count bytes on the link: `workload.bytes` in every direction is one exchange.
