# A preemption ends the chain if the model checkpoints on SIGTERM (open)

**Found by** an independent, model-run test under Slurm, with a `GraceTime` of 10 s and of 60 s.

**Symptom.** The ranks wrote a checkpoint and finalized. Both launches exited with 7, and submitted no successor.

**Cause.** `launch` reads the job's end every 30 s, and after a failed attempt. An attempt that succeeds after a signal concludes without that query.

**Not fixed.** The conclusion would have to wait for the query. No fix was tried. A test would race with the periodic query, so there is none.
