# An interrupted discard stopped the next launch

**Found by** the simulation, in one of 1,500 irregular campaigns, with three sites.

**Symptom.** One site lacks the last checkpoint. A second has succeeded, and discards its own, and the launches are cancelled before the third does. The next launch stopped with status 6, because the second site
"has completed its last attempt without" that checkpoint.

**Cause.** That check suspects a listing that has never shown the checkpoint, but ignored the record, which had it.

**Fix.** A recorded checkpoint explains the gap. One that every site has had still stops the launch.

**What stays open.** The fix covers the scripted case, but the simulated campaign still stops, probably because only the agreement has listed that checkpoint, and its listing is not recorded. Recording it was not tried.

**Tests.** `interrupted_discard_after_the_success_of_one_site_stops_no_launch`, and `known_issue_cancellation_after_the_discard_of_an_unrecorded_checkpoint_stops_the_next_launch`.
