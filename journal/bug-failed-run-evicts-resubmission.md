# Ranks of a failed run ended the waiting resubmission

**Found by** an independent, model-run test of the admission of submissions.

**Symptom.** A site was paused and the other was cancelled. The site was submitted again, its old ranks resumed, and the new ranks ended with "a run of this
job is already in progress".

**Cause.** A verdict on any rank ended the reservation, but a member took its number back unless the verdict was on itself.

**Fix.** If a run has a verdict and no relay has heard it for 2.5 s, its members are refused while another submission waits. A verdict alone is not
enough, because the survivors of a Rust job may continue.

**Cost.** The refused ranks do not learn of the verdict, and end by their own timeout.

**Test.** `member_of_a_run_with_a_verdict_displaces_a_waiting_submission_only_while_that_run_is_heard`.
