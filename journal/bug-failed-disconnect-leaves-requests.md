# A failed `MPI_Comm_disconnect` left freed requests active

**Found by** reading, after an independent, model-run test had shown the same symptom in an [undone fix](bug-disconnect-after-a-verdict.md).

**Symptom.** A rank had freed a receive from a failed site, and a long send to its own site. The disconnect failed, the rank reused the buffer, and the receiver got the new bytes without an error.

**Cause.** The wait for freed requests ended at the first one that had failed.

**Fix.** It waits for all of them, and then returns the first error.

**Cost.** The call's hang on a request whose peer omits its part now also occurs behind a failed request.

**Test.** `failed_disconnect_ends_every_freed_send`.
