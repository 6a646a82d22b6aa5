# An outage of Slurm's controller ended the chain

**Found by** an independent, model-run test under Slurm, as a lead.

**Symptom and cause.** `submit_successor.sh` gave up after five failures in three minutes, whatever their cause.

**Fix.** After each failure, it waits until `squeue` answers. A controller that refuses the job still ends the script.

**Test.** `example_submits_its_successor_after_a_long_outage_of_the_controller`, with mocks.
