# TCP or UDP for the bulk lane

## Problem

The headline figures needed BBR, which an ordinary user may be refused. With CUBIC, 0.1% loss took 7 to 11 times the floor at
10 Gbps, and 1% took 45. A firewall that removes window scaling took 10, because relays added streams only above 120 Mbps, which the
limit itself prevented. QUIC avoided all of this, but had to be asked for, had no fallback, and cost more processor time.

## Design

A pair of relays keeps TCP and QUIC streams side by side, and the sender picks a stream for each frame (`relay/link/transport`). A change
closes nothing, so it loses nothing, and each direction decides alone. QUIC is dialed only once a link needs it.

| Part | Choice | Rejected |
| --- | --- | --- |
| Evidence | The driver samples each busy stream ten times a second: `TCP_INFO`, or QUIC's counts | "The socket accepts no frame". At a low rate the link's window never fills a socket, so this saw no firewall |
| Random loss | The mean of 16 periods without the worst 6. Periods beside a queue of 10 ms or late heartbeats do not count, and a pause of the loss marks an overflow | See the wrong guesses |
| Stream count | Computed from a known window: 64 KiB, or 1.2 segments over the root of the loss. Any other limit doubles it while delivery rises by 15% | Doubling alone, not built: it needs four steps of about 1 s for a firewall |
| Slow start after idle | TCP takes what its windows admit, and QUIC the rest, until the windows have grown | Keepalives, not built: Linux also shrinks a window that is not used. Always QUIC without BBR: 1.02, but for 35% more relay CPU |
| UDP that is worse | The median delivery rates of both are compared, and kept for a minute | |
| UDP that stops | Stalled QUIC streams beside punctual heartbeats are closed after about 0.7 s, and ranks resend | The timeout of a blocked path, which also closes TCP and makes the link slow |

## Measurements

Packet emulator, 2 Gbps, 45 ms, MTU 1500, 4 + 4 MPI ranks, 600 MB each way, CUBIC, an ordinary user:
`farlink bench --case CASE --rate 2Gbps --bytes 600MB --ranks 4 --exchanges 3`. Each row is **one run** on eight cores of a busy machine,
at several commits of this work. Times are exchanges 2 and 3 over the floor. **Nothing here ran at 10 or 100 Gbps.**

| Case | Transport | Time | Relay s/GB | Relay MiB | Target |
| --- | --- | --- | --- | --- | --- |
| `loss`, 0.1% | QUIC, selected | 1.05, 1.04 | 2.1 | 47 | 1.06 |
| The same with BBR | QUIC, selected | 1.05, 1.04 | 2.5 | 45 | 1.06 |
| `loss-without-udp` | TCP, more streams | 1.18, 1.21; 1.23, 1.17 with 5% late packets | 3.3 | 70 | 1.3 |
| `high-loss`, 1% | QUIC | 1.11, 1.09 | 2.4 | 56 | 1.15 |
| `long-loss`, 150 ms | QUIC | 1.26, 1.26; 1.47, 1.29 | 2.7 | 102 | **1.15, missed** |
| `firewall`, without UDP | TCP, more streams | 1.16, 1.22; 1.31, 1.32 with 8% late packets | 3.7, 4.1 | 68 | **1.2, not shown** |
| No window scaling, UDP open, 1 Gbps, 50 MB | QUIC | 1.03 | | | 1.2 |
| `policer`, 40 Mbps a flow | Selected | 1.07, 1.24 | 2.7 | 100 | 1.2 |
| `idle`, 2 s | TCP, with QUIC at first | 1.04, 1.04 | 1.7 | 43 | **1.03, missed** |
| The same without idle, `--tcp` | TCP | 1.16, 1.19 | 2.2 | 61 | |
| `idle-message`, 1 MiB after 2 s | QUIC | 1.06, 1.06, 1.22 | | | 1.1 |

So many TCP streams are the fallback, and QUIC the choice: under loss it is faster, cheaper and smaller. In the simulator at 400 Mbps, the
firewall without UDP takes 1.02 to 1.05. The first exchange is slower where streams must still be added: 1.6 to 1.9 behind the firewall,
1.4 behind the policer, and 1.7 at 150 ms. At 150 ms the rate is the main cause: the clean link took 1.11 to 1.20 even with BBR, and the lossy one
1.10 to 1.15 with `--udp --max-rate 1980Mbps`. `--udp` alone took 1.13 to 1.19, against 1.10 to 1.13 before this work, and a second run of the
default 1.29 to 1.61. Why the default is slower there than `--udp` is **open**. Even QUIC alone takes 1.02 on the clean link.

**Other users' flows.** 1 Gbps, CUBIC on both, four cores, one run each. The figures are our last exchange, and their rate.

| Link | Before | Now |
| --- | --- | --- |
| Queue of 5 ms, they offer 250 Mbps | 1.56, 36 Mbps | 1.15, 47 Mbps |
| Queue of 5 ms, they offer 1 Gbps | 1.58, 76 Mbps | 1.30, 98 Mbps |
| Queue of 45 ms, 0.01% loss, they offer 250 Mbps | 1.17, 63 Mbps | 1.19, 56 Mbps |

## The cost of QUIC

The profile at MTU 1500 was flat: AES-GCM 12%, and most of the rest quinn's work on each packet. No setting removes that. But a long
payload is sealed already, so its ciphertext now travels in plain datagrams on the same socket (`quic/record.rs`). The frame follows
on the QUIC stream, the receiver requests what is missing, and the stream carries the repair. QUIC still does the handshake, the
timers and the MTU search, and a path that drops every datagram only makes it slower.

| Relay CPU, s/GB, at 2 Gbps | Clean | 0.1% loss |
| --- | --- | --- |
| QUIC for everything, chunks of 192 KiB | 3.5 | 3.8 |
| Plain datagrams, chunks of 128 KiB | 2.9 | 3.0 |
| The same with `SO_RCVBUF` of 208 KiB, the default limit | 2.8 | 2.8, and no slower |
| Plain datagrams, chunks of 256 KiB | | 2.4, and later 2.1 |
| TCP | 2.2 | |

What remains is the wake-ups of each chunk, so the longer chunk won. The small receive buffer was not measured again with it.
The lower memory also let QUIC have the same window as TCP.

## Wrong guesses

- **An overflow shows as a queue.** With a queue of 5 ms, the relays' own overflows counted as random loss, and the simulator sent
  up to 68% by QUIC. Excluding periods with a delay of 3 ms did not cure that, and slowed the detection of real loss. Late heartbeats did.
- **All cold streams may grow at once.** The frames that waited in them probably looked like an overload: `idle` took 1.06 to 1.14. A few growing
  streams, and a choice by the filled part of the window, gave 1.04. The two changes were not measured apart.
- **Slow start is short.** On a clean link of 20 Gbps that the processors limited, QUIC raised the relays' cost from 0.55 to 0.95 s/GB, and
  the time by a third. Waiting for busy TCP streams changed nothing, and a limit of ten rounds little. The cause was that a whole direction counted as
  a short backlog. With a limit of 100 MB on that, the default cost 0.49 s/GB and `--tcp` 0.56.
- **Streams may double at any rate.** At 1.5 Mbps, small messages then took longer. Doubling starts at 2.4 Mbps.

## Limits

- A policer and random loss have one name in `status`.
- Loss that QUIC causes itself, in a full receive buffer, keeps a link on QUIC for as long as it delivers no less than TCP did.
- The simulator's TCP loses a whole burst for each lost packet, and has no BBR.

## The first design: a setting

### Problem

Bare striped TCP took 5.1 s for the 2.57 s exchange at 0.1% loss and MTU 1500. The relay engine already paces by queueing
delay and bounds the bytes in flight, so it needs only retransmission from a transport, and TCP's own reaction to random
loss is a cost.

### The UDP design

`bulk_transport = "udp"` replaces each wide-area bulk connection with a QUIC connection (`quinn-proto`, `quinn-udp`): one
stream each way, the same TLS identities, segmentation offload, and no congestion window. The engines are unchanged, and
the control lane stays on TCP.

- Each connection has its own connected socket and `timerfd`, so the existing workers treat it like a TCP socket. One
  endpoint for all connections was rejected without being built: it would put the link's whole rate through one receive
  buffer and one thread.
- Frames stay in order, because the engine confirms a stream by its count of bytes read. A loss therefore still delays the
  rest of its stream by a round trip.
- Datagrams start at the route's MTU rather than at 1200 bytes, so that a replacement connection is efficient at once.

### Measurements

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

### Decision

TCP stays the default. The expectation that it could not reach the loss targets was wrong: paced over many streams with BBR,
it was within them at 0.1% loss. In the least disturbed runs UDP was up to 7% faster under loss. Against that:

- It costs 5 to 17% more relay CPU at MTU 9000 and 30 to 70% more at MTU 1500. The profile is flat: AES-GCM is 15 to 20%,
  and the rest is per-packet bookkeeping and allocation.
- It needs a second firewall rule, which `farlink check` does not test, and there is no fallback to TCP.
- Loss never slows it. Only the engine's delay signal and window protect other traffic in a very shallow queue.

Turn UDP on for a link with random loss of 0.1% or more, if the gateways have cores to spare.

### Repeated on an idle machine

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

## The rules of the selection

- **Connections.** Each pair of relays has two control connections, 2 to 256 TCP streams (128 with four relays a site, and 64 from eight on) and up to 64 QUIC streams. The count follows the rate, the round trip and the window of one stream. While TCP holds frames back without a queue, it doubles for as long as the delivery rate rises. A lossy link above 800 Mbps also gets two control connections over QUIC. Either side can dial all of them.
- **Transport.** The sender selects TCP or QUIC for each frame, so a change loses nothing. It uses QUIC from a random loss of 0.04% with BBR or 0.004% without, behind a firewall without window scaling, and when the most TCP streams do not suffice, unless QUIC has delivered less. Without BBR, QUIC also carries what slow start after an idle period would delay. QUIC streams that stall are closed for 1 s, doubling up to 256 s. A slow link uses TCP.
