# A job that was killed during a pause blocked the next run

**Found by** an independent, model-run test of the admission of submissions.

**Symptom.** A site was paused for 4 s, and then every process of the job was killed. The next run did not join for `failure_timeout`.

**Cause.** The relay had closed the connections of the paused ranks, so it did not see their end. No rank remained to make the verdict that ends
the reservation.

**Fix.** The reservation also ends if no member has been heard for 2.5 s, and a relay of another site that knows the run hears waiting ranks. That
relay has seen its own members close their connections. Silence alone is not enough, because the whole job may be paused.

**Cost.** None. If every site is silent when it is killed, the next run still waits: no relay can tell that from a pause.

**Test.** `reservation_ends_when_no_member_is_heard_and_another_site_has_admitted_its_next_submission`.
