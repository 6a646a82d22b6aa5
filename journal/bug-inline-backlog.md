# A stream of inline payloads exceeded its pair's control window

**Found by** an independent, model-run test of the message path, as a regression of [the larger inline budget](control-queues.md).

**Symptom.** One pair sent a steady stream of 129 B to 8 KiB messages on an almost idle link. Its latency grew without bound, often also for 64-byte messages on another communicator. No data was lost.

**Cause.** The budget follows the link's capacity. But a pair has at most 256 KiB in flight on the control lane, and only two frames of 16 KiB while its acknowledgments are late.
They stay late after the round trip has risen, because the minimum delay never ages. The excess never moved to the bulk lane, because `is_behind_backlog` counts from the last announced envelope, and each inline message advances that.

**Fix.** A pair counts the inline payloads above 128 bytes that await their first transmission. From 32 KiB on, further ones take the bulk lane (`MAX_INLINE_BACKLOG`).
That is one round trip of the smallest window of a working lane, so it bounds the wait of later messages, including those of 64 bytes.

The p99 of the stream in seconds, on real processes through MPI from C, on a shared machine. The last column is the finder's.

| Case | Before, one run | After, two runs | With the earlier, smaller budget |
| --- | --- | --- | --- |
| 9 MB/s at 2 Gbps and 45 ms | 5.8 | 0.037, 0.037 | 0.05 |
| 2 MB/s at 400 Mbps and 200 ms | 8.9 | 0.27, 0.27 | 0.12 |
| 0.5 MB/s at 100 Mbps, and the round trip rises from 45 to 230 ms | 30 | 0.49, 0.49 | 0.32 |
| The same stream, and four Cubic flows fill a queue of 250 ms | Not finished 45 s after its end | 1.6, 1.6 | 0.8, 1.6 |
| 9.3 Mbps, and the link slows from 200 to 15 Mbps | 1.4 | 0.73, 1.5 | 0.04 to 0.56 |

After the fix, the p99 of the 64-byte messages is within 0.1 s of the stream's in each case.

**Cost.** None for sparse control messages. A simulation of 480 + 480 ranks with 20 such messages a second each, beside an exchange, has the same trace hash with and without the fix. Separate machines were not measured again.

**Still open.**

- The last case, [still open after an attempt](bug-inline-stream-on-a-slowed-link.md). From reading the code: every message is inline and has a copy, and only bulk bytes lower the capacity estimate, so the budget stays too large. It recovered after 10 s in one run, and not within 37 s in the other.
- The second and third cases are slower than with the smaller budget, because the stream keeps the control window full: `known_issue_stream_waits_for_its_control_window_after_the_round_trip_has_risen`.
- The bound is for each pair, so a rank with many busy pairs can queue 32 KiB for each.

**Not tried.** Taking the bulk lane after every late acknowledgment might fix the first two. But acknowledgments are sometimes late on loaded gateways too, where the bulk lane took seconds.

**Test.** `stream_beyond_the_control_window_of_its_pair_takes_the_bulk_lane` in `crates/farlink-sim/tests/control_queues.rs` limits the p90 to 1 s.
It is 0.16 to 0.56 s, and without the fix 6 to 7 s on a long round trip and 83 s on a rising one.
