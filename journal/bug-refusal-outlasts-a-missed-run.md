# A relay that had missed a whole run reported the refusal before it

**Found by** the author of [the fix that caused it](bug-status-after-several-refused-members.md).

**Symptom.** A relay refused a launch with an unknown run name, and was cut off during the corrected run. `status` then said `FAILED`, although that run had succeeded.

**Cause.** The relay applied the refusal when another relay first reported the name, and dated it at that moment.

**Fix.** It drops the refusal if the report has a run that began after it. A sibling's first report has no time, so the relay then waits for the next one.

**What failed.** The test's first version passed reports to a relay whose clock was a second behind, which advanced both relays' run times until their reports had expired.

**Test.** `relay_that_missed_a_whole_run_reports_a_refusal_only_if_that_was_later`.
