# A short outage after the join ended the campaign

**Found by** an independent, model-run test under Slurm: three failures took 5 s.

**Cause.** Attempts backed off only if their ranks had not joined. A model reads its checkpoint after `MPI_Init`, so an outage of the file system used up `--max-repeated-failures` at once.

**Fix.** From the second failure without a new checkpoint, the same backoff applies, counted from the attempt's start. So an attempt that has run for long still restarts at once.

**Limit.** With the default of three failures, a campaign survives about 20 s of an outage, with four 100 s, and with five 400 s.

**Test.** `attempts_that_fail_soon_after_their_join_back_off`.
