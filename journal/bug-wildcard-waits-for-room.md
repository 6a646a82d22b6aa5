# A wildcard receive waited for room behind a cut-off site or a stream

**Found by** an independent, model-run test of [the previous fix](bug-wildcard-waits-for-payload.md).

**Symptom.** A 12 MB message of a healthy site took 17.7 s, because a third site was cut off within messages of another tag. Without any fault, a wildcard loop did not take a 40 MB result while another rank streamed records.

**Cause.** A message without room in `receive_buffer` stayed unmatched while any payload arrived, of any source and tag, and however new.

**Fix.** It waits only for a stored message that the same receive selects, that comes from the same site, and whose envelope had arrived when the wait began. Otherwise the receive matches it.
Removing the wait would stop site-local traffic in each outage that begins within a backlog larger than `receive_buffer`.

**What remains.** The receive waits for a paused rank of that site, if it selects the messages with which that rank has filled the budget: `known_issue_wildcard_receive_waits_for_a_paused_sender_whose_payloads_fill_receive_buffer`.

**Tests.** `wildcard_receive_does_not_wait_for_payloads_that_it_does_not_select` and `stream_does_not_starve_a_message_without_room_in_a_wildcard_loop`.
