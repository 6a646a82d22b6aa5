# A refused launch stopped a running campaign

**Found by** an independent, model-run test of campaigns.

**Symptom.** While an attempt started, the relays refused a second `farlink launch` of the site for its edited job file. The attempt then failed before its join. In place of another attempt,
both sites stopped with status 6, and said that ranks had lacked their label.

**Cause.** A refused launch [reports a failed start](bug-status-after-a-refused-submission.md), so that `status` shows no earlier success. That report had no label, like that of an `exec` without `FARLINK_LABEL`.

**Fix.** The report has the label `refused-launch`, which a running launch does not take for that of ranks. A mark in the relays' reports would have changed the wire format for the same effect.

**Test.** `refused_launch_does_not_prevent_another_attempt`, with real processes. Without the fix it ends with status 6.
