# The evidence of a long queue can be lost or false (open)

**Found by** an independent, model-run test of [the queue monitor](bug-long-queue-taken-for-a-cut.md), on real processes.

| Trigger | Symptom | Cause |
| --- | --- | --- |
| 50 Mbps drops to 350 kbps and keeps 1.25 MB of buffer, and a site's only relay restarts | A false cut in 4 of 4 runs, with a `failure_timeout` of 10 s | The retained sockets are the only evidence, and they end with the relay |
| The same drop with 1 or 2% loss | A false cut in 3 of 6 runs | Inferred: one lost segment stops a socket's reads and cumulative acknowledgments |
| Each direction is open for 0.15 to 0.6 s in turn | Errors at 9.6 to 19 s instead of by 8 s, in 9 of 10 runs. None was late before the monitor | A socket's second retransmission counts as a delivery from a queue |

The simulator has late errors under alternating cuts without the monitor too, so they have a second cause. In one traced seed, TCP carried probes across the turns: a handshake began in one, and its retransmissions completed it in later ones.
Such a probe was answered after about 2 s, which moved the link from `Down` to `Slow`, and advanced its heard time. Heartbeats followed, and in 2 of 10 seeds a message arrived while the link still flapped.
To a relay, that is a link with a long round trip and much loss. Ignoring late answers would end jobs on slow links.

**No fix was tried.** For loss, `tcpi_delivered` and `tcpi_data_segs_in` could count too, but they would accept more retransmissions. Requiring denser progress would fail the queues whose heartbeats are seconds apart.
The monitor stays, because a healthy job's end is worse than a late error.

**Tests.** `known_issue_long_queue_counts_as_a_cut_after_a_relay_restart`, `known_issue_long_queue_counts_as_a_cut_with_packet_loss`, `known_issue_second_retransmission_between_cuts_counts_as_a_draining_queue`,
`known_issue_alternating_one_way_cuts_give_a_late_error`.
