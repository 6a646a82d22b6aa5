# Failed sends went unreported

**Found by** an independent, model-run test of the Rust API. A review of every path that discards a message found the other cases.

**Symptom.** Of 4,600,000 sends with dropped or freed requests, 143,552 were lost. `start_send` and `MPI_Isend` succeeded, and every rank
exited 0.

**Cause.** `TooManySends` was only the completion of the request, and nothing read that. The same held for any other failure that no verdict
explains: a send after finalize, and a send that its receiver rejected by finalizing. Across sites, the sender also ignored the rejection
of a message that the receiver had stored and acknowledged.

**Fix.** The posting call returns the errors of the rank's own refusal. The endpoint counts the failure of every other send until its
completion is taken, and finalize reports what remains. A rejection of an acknowledged message is an error of finalize, and its receiver
settles only once that notice is acknowledged. MPI still ignores the rejection of a standard send, as native libraries do.

**Cost.** An uncontended lock and a reference count for each send that does not complete in its posting call. A rank with unreceived
messages finalizes one round trip later. Neither was timed.

**Tests.** `send_beyond_the_limit_fails_in_the_posting_call` in `crates/farlink/tests/api` and `crates/farlink-cli/tests/mpi`, and the
`finalize_reports_*` tests beside the first.
