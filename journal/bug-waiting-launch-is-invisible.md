# `check` and `drain` did not see a waiting launch

**Found by** an independent, model-run test of campaigns.

**Symptom.** `check --wait-for` never returned for a site whose `farlink launch` waited for the others, so a script that submitted them after it never did. `drain` approved the stop of that site's last live relay.

**Cause.** Both looked only for ranks, and a launch starts those after an agreement with every site.

**Fix.** A notice says whether its launch has stopped, and a relay's status lists the sites with another kind of notice in the last 5 s. `check` returns for such a site, and `drain` treats it like one whose ranks wait to join.

**Cost.** One field in each of two messages. A killed launch counts for another 5 s.

**What stays open.** The first line of `status` is still about the last run. A launch also counts for a moment after its ranks have ended, and between two attempts the run's failure matters more, so the list alone cannot decide that line.

**Tests.** `check_counts_a_waiting_launch`, `drain_keeps_the_last_relay_of_a_waiting_launch`, `site_is_launching_until_its_launch_stops_or_falls_silent`, and `known_issue_status_shows_the_last_run_beside_a_waiting_launch`.
