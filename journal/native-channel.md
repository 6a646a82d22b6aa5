# The native channel

## Problem

One matcher must see every message of a spanning communicator, so its site-local messages took Farlink's own connections: TCP
between hosts. A model that exchanges halos on `MPI_COMM_WORLD` lost its interconnect.

No interconnect was at hand. In all figures, **each rank is in a network namespace of its own behind TCP of 1 Gbps, and the native library's shared
memory stands for the interconnect** (`tests/site_paths/benchmark`, Open MPI 4.1.4 with `ob1`, 8 reserved cores of a busy virtual machine).
Before the channel, 8 bytes took 9 µs against 0.53, 1 MiB took 52 times the native time, and a halo of 1 MiB between steps of 5 ms took 3.8 times.

## Constraints

- Only the program's threads may call the library, and only inside Farlink's calls.
- MPI requires a posted receive to complete its send while the receiver is blocked in any other call, also a native one.
- A native send cannot be cancelled, and cancelled receives and probes have lost data under libfabric.

## Decisions

| Choice | Rejected without building | Reason |
| --- | --- | --- |
| Messages and their credit are numbered records, which take packets or TCP. Probes and notices stay on TCP, without numbers | One byte stream over both | Each probe would pull all earlier payload onto TCP, and native answers would hide a cut. The record layer is also sans-IO, so the simulation runs it |
| The receiver starts its native receive, and then requests the payload | The sender starts its native send with the envelope | That saves a round trip, but if the receiver is blocked natively the send must complete by TCP while the library still owns the program's buffer |
| A sender that cannot call the library sends fragments, and later an empty message for the native receive | Offers only from a rank that is blocked on that request | Every Wait and Test function would have to promise not to return. An empty message writes nothing, so the buffer may return to the program before it |
| The sender reports unacknowledged records and its need. The receiver decides, from its tracked calls | Repeat on TCP after 2 ms | Every halo to a rank that computes would be sent twice |
| A direct message is not stored for 16 ms, unless the rank is blocked natively or in a blocking send | Store after 2 ms, as other messages | A neighbor that is one step ahead would cause three copies, and TCP once the receiver computes |

Collectives use only packets. Their buffers return to the program when any member fails, while the transfer between two healthy ranks
would continue, and their background thread cannot complete a native request.

Three first choices were wrong, and have been replaced. The measurements below precede that.

- Eight wildcard receives served all peers, so that memory and polling did not depend on their number. [Some libraries miss messages for them](bug-native-channel-wildcard-receives.md).
- A pair needed no setup. [A first send can block](bug-first-native-send-blocks.md).
- After a peer's failure, the program got its buffer back after 100 ms of polling. [The library could write it later](bug-direct-transfer-after-failure.md).

## Measurements

One-way or iteration time in µs, native / world, from one run each. Other work kept the machine's load average above 60, and the native
times vary by a factor of two between runs.

| Case | TCP | First channel | With the changes below |
| --- | --- | --- | --- |
| 8 B | 0.53 / 9.1 | 0.55 / 2.2 | 0.52 / 1.75 (0.47 / 1.50 in another run) |
| 64 KiB | 6.8 / 268 | 7.0 / 13.6 | 7.7 / 14.8 |
| 1 MiB | 154 / 7,975 | 178 / 231 | 137 / 178 |
| 16 MiB | 3,727 / 139,605 | 4,130 / 4,413 | 6,552 / 6,864 |
| Halos of 1 MiB alone, four ranks | 587 / 22,196 | 470 / 687 | 476 / 653 |
| The same, then 5 ms of work | 7,369 / 28,065 | 7,145 / 7,251 | 7,176 / 7,297 |
| The same, during 5 ms of work | 6,873 / 20,739 | 6,559 / 7,371 | 6,539 / 7,315 |
| A million sends to a receiver of the same host, s after its delay of 1 s | 4.0 | 2.6 | 0.76 to 1.6 in five runs |

TCP carried 0.01% of the halos' bytes, and 0.5% in a run at a load average of 170.

| Change | Gain |
| --- | --- |
| Short sends, and blocking receives from a named rank, need no request and no matcher entry | 8 B: 2.2 to 1.5–1.75 µs |
| With those, a stored short message is only its matcher entry, and a matcher without trees | The million sends: 2.6 to 0.76–1.6 s. The three were not measured separately |
| Direct messages from 16 KiB instead of 32 KiB | 11.9 to 11.2 µs, which is within the noise. It saves two copies and their memory |
| A blocking send in a direct transfer no longer makes its rank store the peer's answer | The copy left the profile of 64 KiB, but the time did not change |
| A wait with a channel counts as a native one, so it yields for 2 ms before it sleeps | After one slow yield, waits slept, and 64 KiB took 180 µs: three timer wake-ups. Not measured by itself |

## Direct transfers were lost for a while

Commit 905a6540 removed `find_memory` from the receive buffer of MPI calls by mistake. The trait has a default, so every long message silently took packets, and no test noticed.
A profile of 1 MiB showed as much time in `memmove` as in the library's own copy. With the method restored, its tenth percentile went from 241 to 114 µs, against 95 natively.
The statistics now show the direct bytes, and `messages_complete_whatever_the_peer_does` requires some.

## Two attempts on the remaining excess

In the profile, the progress thread took 6% of a core at each rank, and a wait yields every 20 µs. Both were switched off from outside, sample by sample within one job: by a timer slack
of 20 ms for that thread, and by an empty `sched_yield`. These are medians of 101 samples in µs, from two runs on 8 reserved cores of a busy machine.

| Length | Native | World | Without yields | With the timer slack | Both |
| --- | --- | --- | --- | --- | --- |
| 8 B | 0.50, 0.25 | 1.53, 1.47 | 1.67, 1.55 | 1.49, 1.39 | 1.46, 1.45 |
| 64 KiB | 9.2, 8.4 | 14.2, 12.6 | 14.3, 13.3 | 14.2, 13.0 | 14.0, 12.8 |
| 256 KiB | 23.5, 23.6 | 31.0, 29.4 | 30.8, 29.9 | 30.9, 29.5 | 29.5, 29.8 |
| 1 MiB | 87, 97 | 98, 112 | 99, 111 | 94, 110 | 96, 109 |

The yields cost nothing, and the timers at most 4% at 1 MiB, so both stay.

## Limits

- **8 bytes** miss native + 0.4 µs. The profile is flat: the largest of Farlink's functions has 5%. A message costs a native wildcard receive and a
  non-blocking send of 60 bytes, four locks, the lookups of its communicator and datatype, and credit.
- **A direct message** costs the native time and 4 to 14 µs. Its envelope and its request are two short messages in series, which alone take 3 µs, so
  no length below 256 KiB can be within 10% of shared memory. The excess grows with the length, probably because the copy evicts the caches. At 16 MiB it is 0 to 11%. Two ranks that exchange halos without work also answer each other's requests only between the library's copies, which an interconnect with RDMA does not make.
- The next step is a receiver that offers its buffer when it posts a receive that is certain to match first. That removes the round
  trip, but a cancellation would then need the sender's answer.
- The first version applied the timeout of 1 s to every call that is not tracked as blocking. A loop of native Tests would have taken 1 s for each
  dependent message, and a step of over 1 s would have left the pair on TCP. Now repeated native calls count as blocked, and a timeout without need repeats once.
