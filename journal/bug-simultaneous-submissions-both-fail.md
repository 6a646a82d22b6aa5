# Two simultaneous submissions both failed

**Found by** an independent, model-run test of the admission of submissions.

**Symptom.** Each of two relays admitted another complete submission of a site. Both ended after 5 s, and the other site waited for `join_timeout`.

**Cause.** A complete submission is never evicted, because it may have echoed a run, and both had the same grace period.

**Fix.** The refusal says whether the client has the lower id. That submission retries for 15 s if it holds another relay, and so outlasts the other.

**Cost.** A new refusal in the protocol. Such a start joins about 5 s late.

**Test.** `submission_with_the_lower_id_wins_if_each_holds_one_relay`.
