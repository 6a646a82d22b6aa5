# TCP or UDP for the bulk lane

## Problem

Bare striped TCP took 5.1 s for the 2.57 s exchange at 0.1% loss and MTU 1500. The relay engine already paces by queueing
delay and bounds the bytes in flight, so it needs only retransmission from a transport, and TCP's own reaction to random
loss is a cost.

## The UDP design

`bulk_transport = "udp"` replaces each wide-area bulk connection with a QUIC connection (`quinn-proto`, `quinn-udp`): one
stream each way, the same TLS identities, segmentation offload, and no congestion window. The engines are unchanged, and
the control lane stays on TCP.

- Each connection has its own connected socket and `timerfd`, so the existing workers treat it like a TCP socket. One
  endpoint for all connections was rejected without being built: it would put the link's whole rate through one receive
  buffer and one thread.
- Frames stay in order, because the engine confirms a stream by its count of bytes read. A loss therefore still delays the
  rest of its stream by a round trip.
- Datagrams start at the route's MTU rather than at 1200 bytes, so that a replacement connection is efficient at once.

## Measurements

`farlink bench --ranks 24 --exchanges 4 --loss LOSS --mtu MTU [--udp]`: 3 GB each way of incompressible data, 10 Gbps,
45 ms, 2 + 2 relays, BBR for TCP, on a 32-core AMD EPYC virtual machine. The transports ran alternately, and every run
verified every byte.

**Other work loaded the machine throughout (load average 31 to 125), and that noise exceeds most differences.** Each time
is the mean of exchanges 2 to 4 divided by the link floor. The number in parentheses is the ranks' p99 scheduling lateness
in ms; above about 50 the machine limited the run. The main columns are from the run with the least lateness. Relay CPU is
for the sending and the receiving relay together, with start-up.

| Loss | MTU | Transport | Time | First exchange | Control p99 (ms) | Relay CPU (s/GB) | Relay memory (MiB) | Other runs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0% | 9000 | TCP | 1.02 (8) | 2.28 | 71 | 3.9 | 93 | 1.06 (42), 1.54 (186) |
| 0% | 9000 | UDP | 1.01 (3) | 1.06 | 62 | 4.1 | 124 | 1.01 (18), 1.91 (170) |
| 0% | 1500 | TCP | 1.01 (1) | 1.18 | 57 | 4.0 | 151 |  |
| 0% | 1500 | UDP | 1.02 (6) | 1.12 | 61 | 5.4 | 121 |  |
| 0.01% | 9000 | TCP | 1.20 (117) | 1.50 | 270 | 3.4 | 125 |  |
| 0.01% | 9000 | UDP | 1.12 (63) | 1.04 | 180 | 3.9 | 118 |  |
| 0.01% | 1500 | TCP | 1.23 (108) | 1.61 | 239 | 3.5 | 119 |  |
| 0.01% | 1500 | UDP | 1.85 (155) | 2.55 | 336 | 5.8 | 165 |  |
| 0.1% | 9000 | TCP | 1.11 (10) | 2.38 | 73 | 4.1 | 91 | 1.65 (368) |
| 0.1% | 9000 | UDP | 1.03 (3) | 2.28 | 52 | 4.8 | 89 | 1.25 (156) |
| 0.1% | 1500 | TCP | 1.09 (10) | 1.22 | 82 | 3.9 | 145 | 1.28 (85), 1.23 (104) |
| 0.1% | 1500 | UDP | 1.07 (26) | 1.13 | 103 | 5.2 | 161 | 1.28 (98) |
| 1% | 9000 | TCP | 1.22 (61) | 2.40 | 157 | 3.6 | 142 | 1.49 (74), 1.46 (175), 2.89 (338) |
| 1% | 9000 | UDP | 1.18 (43) | 1.35 | 163 | 4.1 | 171 | 1.44 (127), 1.99 (222), 3.72 (547) |
| 1% | 1500 | TCP | 1.22 (37) | 1.40 | 138 | 3.5 | 183 | 1.32 (49), 1.35 (77), 2.50 (286) |
| 1% | 1500 | UDP | 1.14 (20) | 1.27 | 99 | 5.5 | 218 | 1.40 (129), 1.71 (163), 2.26 (227) |

All 38 scenarios that existed then also kept every promise over UDP, in one run each.

## Decision

TCP stays the default. The expectation that it could not reach the loss targets was wrong: paced over many streams with BBR,
it was within them at 0.1% loss. In the least disturbed runs UDP was up to 7% faster under loss. Against that:

- It costs 5 to 17% more relay CPU at MTU 9000 and 30 to 70% more at MTU 1500. The profile is flat: AES-GCM is 15 to 20%,
  and the rest is per-packet bookkeeping and allocation.
- It needs a second firewall rule, which `farlink check` does not test, and there is no fallback to TCP.
- Loss never slows it. Only the engine's delay signal and window protect other traffic in a very shallow queue.

Turn UDP on for a link with random loss of 0.1% or more, if the gateways have cores to spare.

## Repeated on an idle machine

48 + 48 ranks, three exchanges, one run each, at commit `a1c2a9d`. `--congestion-control reno` now also applies to the
relays' streams, through `FARLINK_CONGESTION_CONTROL`.

| Link | Transport | Mean ÷ floor | Control p99 (ms) | Relay s/GB |
| --- | --- | --- | --- | --- |
| No loss | BBR | 1.013 | 28.3 | 1.82 |
| | Reno | 1.021 | 53.7 | 1.54 |
| | UDP | 1.009 | 26.7 | 1.81 |
| 0.1% loss | BBR | 1.052 | 27.9 | 1.81 |
| | Reno | 1.491 | 33.8 | 1.78 |
| | UDP | 1.030 | 33.4 | 2.00 |
| 0.1% loss, MTU 1500 | BBR | 1.129 | 29.8 | 1.90 |
| | UDP | 1.062 | 35.2 | 2.68 |

**TCP stays the default.** With BBR it meets both loss targets and their 30 ms for control messages, which UDP misses. UDP
gains 2 to 6% under loss for 10 to 40% more processor time and a second firewall rule. It is the clear choice only where
the link loses packets and the kernel denies BBR. More streams later took Reno at 0.1% loss to 1.12–1.23: see `rate-control.md`.

**Memory.** One relay a site with 1% loss at MTU 1500 is UDP's worst case, because both windows are full and on the heap. A
window of 80 MiB had reached 250 MiB, and one of 104 MiB reached 293. UDP's window is now 64 MiB: 229 MiB, against TCP's 139.
