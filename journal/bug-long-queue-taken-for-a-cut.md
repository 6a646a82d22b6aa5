# A link that slowed and kept its buffer was declared cut

**Found by** an independent, model-run test of the core.

**Symptom.** 400 Mbps dropped to 1 Mbps during an exchange, and the router kept its buffer of 2.25 MB. With a `failure_timeout` of 10 s both sites failed, while the link delivered their packets.

**Cause.** Only an echo proved liveness, and a probe waited 18 s behind the job's own bytes. The relays had reset their connections after 0.4 s, so they saw none of those bytes arrive.
Emulated queues shrank with the rate, so no test could show it.

**Fix** (`relay/link/queue_monitor.rs`). Heartbeats are spread over the buffer. When echoes stop on a fast link, the sockets of the control connections stay open, unused, until the next echo.
The receiver of a long queue keeps reading heartbeats from them, and its sender keeps getting TCP's acknowledgments, which `TCP_INFO` counts. No silence of that site starts before the last such progress.
A socket's progress counts only from 1.2 s after its first. A resumed relay, or a retransmission that passes between two cuts, delivers everything at once. A scenario's `fixed_queue_size` gives it a queue of fixed bytes.

| Option | Result |
| --- | --- |
| Count any authenticated input | Not built. A cut of one direction would never fail the other site, and the sender of a one-way queue gets no input: its peer's TCP stalls without acknowledgments |
| Keep the bulk streams open | Not built. They would go on filling the queue |
| Add the drain time of the bytes in flight to each deadline | Not built. Every cut under load would be reported late |

**A regression on the way.** The late closes started tests of the segment size just after an outage, which [displaced the probes](bug-segment-tests-displace-probes.md).

**Cost.** While such a queue drains, the death of a rank at the other site, or a cut, is timed from the last delivery. A status has one more byte for each site.

**Open.** Heartbeats are at least 5 ms apart. If the link needs `failure_timeout` for what it carried in those, it still counts as cut: with the default, 10 Gbps would have to drop below about 0.2 Mbps (calculated).
Behind a proxy that terminates TCP, the sender of a one-way queue gets no late acknowledgments (not tested). [A restart, loss and a flapping link](bug-queue-evidence-lost-or-false.md) mislead the monitor.

**Tests.** `job_survives_a_queue_that_outlasts_the_timeout`, `cut_after_a_long_queue_is_an_error_in_time`, `known_issue_queue_whose_heartbeats_are_a_timeout_apart_counts_as_a_cut`. The finder's script passes on real processes.
