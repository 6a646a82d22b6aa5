# A job that was killed during a pause blocked the next run

**Found by** an independent, model-run test of the admission of submissions.

**Symptom.** A site was paused for 4 s, and then every process of the job was killed. The next run did not join for `failure_timeout`.

**Cause.** The relay had closed the connections of the paused ranks, so it did not see their end. No rank remained to make the verdict that ends
the reservation.

**Fix.** The reservation also ends if no member has been heard for 2.5 s, and a relay of another site that knows the run hears waiting ranks. That
relay has seen its own members close their connections. Silence alone is not enough, because the whole job may be paused.

**Cost.** None. If every site is silent when it is killed, the next run still waits: no relay can tell that from a pause.

**Test.** `reservation_ends_when_no_member_is_heard_and_another_site_has_admitted_its_next_submission`.

**That fix is undone, and the bug is open.** A further independent, model-run test showed that a relay which has restarted or paused sends the same
report while its job is only paused. Duplicates then took every rank number, and a healthy job failed, which is worse than a late start. The test is now
`known_issue_reservation_outlasts_a_job_that_was_killed_during_a_pause`. Left to try: count the report only if every relay of that site sends it.
