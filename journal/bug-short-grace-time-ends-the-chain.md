# A preemption with a short grace time ended the chain

**Found by** an independent, model-run test under Slurm, with a `GraceTime` of 10 s.

**Cause.** Slurm ends the ranks and advances the job's end, which `launch` read only every 30 s. The SIGTERM at that end therefore looked like `scancel`.

**Fix.** `launch` reads the job's end after every failed attempt, and then asks for a successor.

**Test.** `preemption_with_a_short_grace_time_asks_for_a_successor`.
