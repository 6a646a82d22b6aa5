# One call of a second thread hid a deadlock after a verdict

**Found by** an independent, model-run test of the changes to finalize.

**Symptom.** The main thread waited in a site-local barrier for a rank that had finalized after a verdict. A second thread called
`MPI_Iprobe` once, and the site never ended.

**Cause.** All threads shared the word that said which one was in a call, and any return cleared it.

**Fix.** Only the main thread writes it. The state of the others comes from `/proc`.

**Cost.** A comparison in each call. Not timed.

**Test.** `parked_thread_that_has_made_a_call_does_not_hide_a_deadlock` in `crates/farlink-cli/tests/mpi`.
