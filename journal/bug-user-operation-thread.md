# A user operation ran on Farlink's thread

**Found by** an independent, model-run test of the MPI layer.

**Symptom.** Under MPICH, a single-threaded program's site-local `MPI_Iallreduce` gave 10 instead of 3 while an unrelated wildcard was
pending. Its operation read a thread-local variable.

**Cause.** A thread of Farlink's probed for the wildcard's message, and each probe drove the library's whole progress engine.

**Fix and cost.** Those of [bug-wildcard-data-loss.md](bug-wildcard-data-loss.md). The thread is gone. The only native call that a thread
of Farlink's still makes is `MPI_Abort`.

**Test.** `site_messages::user_operation_runs_on_the_thread_of_the_program`.
