# A run that the relays had forgotten counted as no join

**Found by** a model's reading of the code. The simulation then coupled two attempts.

**Symptom.** A `launch` is paused before the join, and resumes after the run has failed and the relays have restarted. It recorded that the ranks had never joined, and so expected neither a survivor nor partial files.

**Cause.** One answer without a run counted as proof.

**Fix.** The relays must have answered at least every 3 s since the command's start. Otherwise the locks decide, as after a join.

**Test.** `late_writer_of_a_run_that_the_relays_have_forgotten_is_not_read`.
