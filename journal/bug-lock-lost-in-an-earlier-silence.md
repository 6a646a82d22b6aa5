# A rank that had lost its lock in an earlier silence counted as ended

**Found by** a model's reading of the code. The simulation then coupled two attempts.

**Symptom.** The file system evicts a node that is silent for 90 s. The node returns, and the run continues. Its rank outlives a later failure, and overwrites the next attempt's first checkpoint, which `launch` used.

**Cause.** The locks were probed once, at the start. Only a silence at the end of the run put them in doubt.

**Fix.** Every silence of 10 s does, until another probe has seen each lock. Distrust for the rest of the attempt would have cost a checkpoint after each pause.

**Cost.** One lock request for each rank after such a silence.

**Test.** `late_writer_that_has_lost_its_lock_in_an_earlier_silence_is_not_read`.
