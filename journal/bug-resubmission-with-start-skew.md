# A resubmission with a late rank ended together with the first submission

**Found by** an independent, model-run test of the admission of submissions.

**Symptom.** The rank that the first submission lacked started over 5 s after the resubmission's other ranks. Those were refused and exited, and the late
rank then replaced the first submission.

**Cause.** Only a process whose number was free started a replacement.

**Fix.** Any process of another submission starts it, if a rank of the waiting one has closed its connections or was reported to have exited.

**Cost.** An exit report has no submission id. If the waiting submission's rank of that number is merely late, the exit of a duplicate's rank counts too.

**Test.** `any_rank_of_a_resubmission_replaces_a_submission_whose_rank_has_ended`.
