# Two gateway replacements left ranks at a relay that the other site did not use

**Found by** an independent, model-run test of the operator's tools, after [an earlier fix](bug-replacement-without-drain.md).

| Symptom: the job ended when | Cause | Fix |
| --- | --- | --- |
| A site could not dial, and the old gateway kept its name in its own `/etc/hosts` | The other site moved to the new process. The old one did not drain, took that for a cut, and kept its ranks | The peer announces the move in its heartbeats, and closes the connections once one is echoed. The old process then releases its ranks |
| Only the replaced site could dial, and the replacement was undone without `--resume` | Both processes drained, so the peer kept the newer | A process says whether its host name has moved away. If only one has, the other is preferred while it has ranks |

**Wrong guess.** Preferring any process with ranks and its name broke the ordinary replacement: the peer knew the old one only from a handshake before the move. Heartbeats now carry the flag, and it decides only if the two differ.

**Not built.** Two routes for two processes of one name. Heartbeats, windows and route tables are all indexed by the relay.

**Cost.** The move takes one more round trip, and a heartbeat has two more bytes.

**Open.** If `wan_address` moves late, a rank that has reached the new relay forgets the former address: `known_issue_replacement_ends_a_job_if_the_wide_area_name_moves_late`.

**Tests.** The deployment cases `gateway_replacement_without_a_drain_if_the_old_gateway_keeps_its_name` and `gateway_replacement_is_undone_without_a_resume_beside_a_site_that_cannot_dial`,
and `peer_that_cannot_dial_admits_a_drained_relay_to_which_its_name_and_ranks_have_returned`.
