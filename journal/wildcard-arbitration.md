# Receives from `MPI_ANY_SOURCE`

## Problem

A wildcard receive can match a message of its own site, or one from the wide area.
Exactly one may take it. It must keep MPI's order with named receives and probes. And both kinds of sender must advance
while the program blocks in a native call: `progress.c` crosses 6 outstanding operations with 11 blocking calls.

The first design posted the receive on both paths, and cancelled the native half at a wide-area match. Open MPI's
`MPI_Cancel` is not safe while another thread is in its progress loop: it reports success for a receive that has just
matched. Programs with two threads and a wildcard lost messages in 15 of 15 runs under 4.1.4, and also failed under
5.0.11 and with UCX. A program without Farlink that cancels shows the same.

The second design held wildcards in a queue of Farlink's, and took native messages with matched probes: from a callback of
Open MPI's progress loop, or from a thread under MPICH, which exports no hook and so had to run with `MPI_THREAD_MULTIPLE`.
It depended on native code that the program had not asked for. It [lost data](bug-wildcard-data-loss.md) and
[hung](bug-wildcard-deadlock.md) under libfabric, and [ran user operations on that thread](bug-user-operation-thread.md).

## Design

Farlink's endpoint carries every point-to-point message of a spanning communicator, so the native library has no candidate
for a wildcard. The sender cannot know whether the receiver will use one, so named messages go the same way.

- **Matching.** The endpoint posts a wildcard on the local path and on the wide area, and the first to claim it completes it.
  Both paths have a thread, which never calls the native library.
- **Refused buffers and datatypes** worked within a site, and still do. The native library copies them to or from host memory
  in a message of the rank to itself (`point_to_point/staging.rs`). The test stands in for a GPU with protected pages; no GPU was used.
- **Cancelled sends.** A site-local send is no longer cancelled. Natively, none of the six tested libraries cancelled one either.
- **A send to the rank itself** drains the local path before it returns, because mpi4py's tests expect the posted receive to be complete.
- **A thread that sleeps on watched requests** hands the local path to its thread, which would otherwise serve it once a millisecond.

## Options

| Option | Result |
| --- | --- |
| Post natively and on the wide area, and cancel | Loses messages under Open MPI. Under MPICH it is correct |
| Probe, then post a named native receive | A concurrent thread can take the message in between, and the receive is then no wildcard. Not built |
| Acknowledge the remote message at once, and requeue it if the native half has matched | Wrong: the completed `MPI_Ssend` may cause a local message, which then takes the receive. Not built |
| Poll the non-blocking form of each native call | The two forms of a collective do not match, and windows and files have none |
| Hold the receive, and use matched probes | Wrong under libfabric and under MPICH, as above |
| Keep that for the transports that are known to be right | Only Open MPI's `ob1` and UCX remained. Two designs, and the common one would hide the faults of the other. Not built |
| Carry the communicator's messages on the local path | **Chosen** |

## Cost

One-way times in µs between two pinned ranks of one host on `MPI_COMM_WORLD`, with release builds. Each cell is the range of three
alternating runs, each the median of 101 loops. Other cores were busy, and in MPICH's third pair the processors shared a cache.

| Message | Open MPI 4.1.4: held | Local path | MPICH 4.0.2: held | Local path |
| --- | --- | --- | --- | --- |
| 8 B, `MPI_Recv` | 0.42–0.43 | 0.84–1.05 | 0.23–0.73 | 0.62–1.27 |
| 8 B, `MPI_Irecv` | 0.42–0.44 | 1.14–1.65 | 0.23–0.69 | 0.90–1.32 |
| 8 B, wildcard `MPI_Recv` | 0.88–1.08 | 1.54–1.65 | 0.76–1.32 | 1.40–2.24 |
| 8 B, wildcard `MPI_Irecv` | 2.10–2.57 | 1.89–2.34 | 2.04–3.31 | 1.64–2.03 |
| 64 KiB | 13.7–18.6 | 9.6–12.9 | 9.7–16.2 | 6.8–9.8 |
| 1 MiB | 156–237 | 105–110 | 98–199 | 70–111 |
| 8 B on a site-local communicator | 0.42–0.45 | 0.42–0.44 | 0.21–0.74 | 0.18–0.65 |

With more ranks than processors a wait sleeps, where the native one spun. In one run that only pretended to have one processor, 8 B
took 55 µs instead of 0.2, and 1 MiB 157 instead of 97. Between hosts the messages use TCP instead of the native interconnect; that was
not measured, for want of such hardware.

## Fairness

A saturated manager has 3 local and 4 remote workers. Natively each gets the same share.

| Who looks first | Requests served for a local worker ÷ a remote one |
| --- | --- |
| The first design, `MPI_Recv` and `MPI_Probe` | 0.30 and 3.2 |
| The second, with turns in proportion to the senders | 1.0 for both calls and both libraries |

The turns remain, because the endpoint always looks at its own site first. On the other sites' turn, a receive first claims a
message of the wide area. The turns follow multiples of the golden ratio. Strict alternation would starve one side of a program that
probes twice for each receive. A wildcard receive after a wildcard probe looks first where the probe found its message.

## The progress of the two paths

On a spanning communicator Farlink matches every message itself, because one matcher must see all that a wildcard could receive.

Native calls do not advance the local path, so Farlink's thread takes over a site-local send whose receiver is in one.
