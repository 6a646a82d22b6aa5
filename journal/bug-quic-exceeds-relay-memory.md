# Under QUIC, a busy relay exceeded `relay_memory`

**Found by** benchmarks, and by independent, model-run tests of overload and of the core, which isolated the conditions: QUIC, and a relay that is short of processor time.

**Method.** A temporary build logged the buffer pool, `mallinfo2`, the sockets and the sections of all QUIC connections with each sample. Two scenarios ran in the `dev` profile on three cores of an overloaded machine,
with 16 + 16 ranks. *Lossy* has 256 MiB, 150 ms, 1% loss and a cut of 1 s. *Many peers* has 64 MiB, `"udp"`, and 1 + 8 relays.

| MiB at the peak, before | Total | Sent sections | Window | Arriving sections | Sockets | Executable and small allocations |
| --- | --- | --- | --- | --- | --- | --- |
| Lossy | 286 | 109 | 96 | 24 | 47 | 28 |
| Many peers | 98 | **51** | 15 | 1 | 21 | 25 |

**Causes.**

1. *Two confirmations.* The engine reused its window when a heartbeat confirmed a frame. The connection kept the frame's section for repairs until a release arrived on the QUIC stream. Heartbeats have their own
   connection and thread, but a release waits in the socket behind the peer's payload. If only the reverse direction loses UDP, it never arrives.
2. *The kernel charges a datagram at about twice its length*, and the budget counted it once.
3. *The inbound window shrank too late.* It was lowered as the outbound one filled, but the peer had already used the earlier value.
4. Nothing limited the QUIC streams by the memory: up to 64 for each peer.

**Fix.** A confirmation now frees the sections (`Action::ReleaseOutput`). A direction that uses QUIC has a fixed window of a quarter of the memory less 4 MiB. The outbound window, the frames for the ranks and
twice the inbound window share three quarters. A relay has at most one QUIC stream for each MiB.

| Peak in MiB, each run | Lossy (bound 257) | Many peers (bound 65) |
| --- | --- | --- |
| Before | 287 | 99 |
| Confirmations free sections | 228, 277, 237, 240 | 56, 69, 63, 68 |
| And fixed windows of a quarter, and fewer streams | 205, 218, 178 | 67, 63, 54 |
| And 4 MiB less (without the logging) | 186, 159, 196 | 50, 50, 50 |

The 4 MiB followed from the third row: chunks below 128 KiB come from the heap, which kept 8 MiB free at that peak.

An independent, model-run test found two faults in that version. QUIC in either direction shrank both windows, also those of TCP's frames. And below 51 MiB, unread frames could close the inbound window completely.
Both are fixed. It also saw a relay with 32 MiB and eight peers exceed its bound by 2 to 6%, under TCP too, and by 22% before these changes. That is open, and its cause is not traced.

**Rejected.** *Counting unreleased sections against the window* needs no new action. But if the releases are lost while heartbeats pass, the window closes with nothing unconfirmed, so no stall timer would run.
*A controller on the measured memory* would cover every overhead, but reacts a window too late, which is cause 3 again. *Smaller socket buffers* would turn each scheduling delay into loss.

**Wrong guess.** Both tests suspected the buffers of the connections' sockets, which were a fifth of the peak. The rounding of pooled buffers to powers of two was only 1 to 15 MiB.

**Cost.** With 256 MiB, a relay has 60 MiB in flight over QUIC instead of 80, or 96 on a long link. One relay alone therefore cannot fill a lossy link of 10 Gbps and 45 ms without a larger `relay_memory`. That is calculated, not timed.

**Tests.** `confirmed_section_is_freed_before_its_release_arrives`, `confirmation_releases_the_output_of_a_quic_stream`, `full_quic_windows_leave_room_for_the_grants_and_the_process`,
`quic_in_one_direction_leaves_the_tcp_window_of_the_other`.
