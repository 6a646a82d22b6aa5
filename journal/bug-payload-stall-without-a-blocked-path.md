# `status` said HEALTHY during a payload stall

**Finder.** Model-run trials of the [report of payload stalls](bug-status-misses-a-total-payload-stall.md): 2 of about 30.

**Cause.** The report needed a blocked path. If only the last frame of a message is lost, it and its resends are below 8 KiB, and their stalls mark no path.

**What failed.** A rate of 200 kbps, and 44 stalls that began before a message, did not reproduce it: a path was always blocked. The loss must begin within a message.

**Fix.** [A rank's wait for a receipt](bug-stall-report-after-a-needless-resend.md) replaces that condition.

**Test.** `stall_is_reported_without_a_blocked_path`. Without the fix, nothing is reported for 15 s of virtual time.
