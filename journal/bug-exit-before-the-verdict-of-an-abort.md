# A rank whose collective failed after `MPI_Abort` still exited with its own status

**Found by** an independent, model-run test of [the previous fix](bug-exit-status-after-abort.md).

**Symptom.** Under `MPI_ERRORS_RETURN`, ranks returned from `main` after a failed collective. Their site exited with 0 or 9 instead of 7 in 5 of 70 runs under MPICH.

**Cause.** That fix assumed that the verdict precedes every error. A peer can pass a collective's failure on over the local path before the relay delivers the verdict.

**Fix.** A rank that has returned a failure to the program, has no verdict and has not finalized waits in `exit` for the verdict, for the same 1.7 s as the fatal
error handler. It flushes its streams first, because a peer may end the site meanwhile.

**Rejected.** A wait in the failed call would delay each error that has no verdict, such as another member's invalid argument. The text of the peer's notice has the
code, but a failed vote in a communicator's constructor has no such text.

**Cost.** After such an error without a verdict, an `exit` without finalize takes 1.7 s longer.

**Limit.** The peer ends the site within 1 s and the grace period. With `abort_signal`, a rank whose verdict is over 1.7 s late can therefore still exit first.
A test showed that: its site exited with 3 instead of 7. [`exec` now takes the code from the relays](launch-outcome.md#the-code-of-an-abort), and this wait is gone.

**Test.** `rank_whose_collective_fails_before_the_verdict_leaves_the_abort_code` delays one rank's input from its relay.
Without the fix it failed under MPICH only. With it, all of 234 runs of the original cases on an overloaded machine gave 7 at both sites.
