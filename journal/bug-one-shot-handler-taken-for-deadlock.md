# A checkpoint in a one-shot signal handler was taken for a deadlock

**Found by** an independent, model-run test of the fixes of finalize and of `MPI_Waitall`.

**Symptom.** A handler with `SA_RESETHAND`, or one that began by ignoring its signal, was ended while it wrote a checkpoint.

**Cause.** The detector looked for a signal that was both blocked and caught, and such a signal is no longer caught.

**Fix.** Any signal that was not blocked after `MPI_Init` counts too. This is the second group of false endings of the detector, which infers
idleness from outside. If a further one appears, it should become a rule that needs no such inference.

**Cost.** A program that blocks signals later keeps the hang that the detector would end.

**Test.** `finalize::checkpoint_in_a_one_shot_signal_handler_is_no_deadlock`.
