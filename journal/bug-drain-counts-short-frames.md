# `drain` took short frames as proof that large packets pass

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** The sibling lost every packet above 1,400 bytes, and the job sent messages that compress to short frames. `drain` approved the stop in 4 of 4 runs, and
the next incompressible message ended the job.

**Cause.** The test counted 10 kB from the first survey on. Behind a firewall, that survey waits 2 s for the other site's relays, and the job's short frames of that
time passed the test before any padding was sent.

**Fix.** The count begins with the first request for padding. The approval also needs [a second test](bug-drain-trusts-stale-attachment.md) 3 s after the request, by when
lost padding has blocked the path.

**Cost.** One more request to each relay.

**Test.** `drain_refuses_a_sibling_that_passes_only_short_frames`.

**Still open.** An independent, model-run test of this fix got a fatal approval in 4 of 15 real runs at 1 Mbps, with an MTU of 9,000, a sibling that lost packets above 8,000 bytes,
and a job that sent 2,000-byte messages without pause. `drain` refused at 3 and 20 Mbps (5 of 5), and with limits of 4,470 and 1,400 bytes (5 of 5).
By reading: any 10 kB still count as proof, while padding on a slow link has frames of about 5 kB, and none is sent while frames are queued. No fix was tried.
`known_issue_route_test_on_a_slow_link_passes_without_a_jumbo_packet` shows the relays' part in virtual time.
