# Chains of jobs ran without progress

**Found by** three independent, model-run tests.

**Symptom.** An abort or a cancellation within the margin gave status 75, so a full disk repeated one allocation forever. A time limit within the margin submitted a job each second.
A full disk under `--json` turned 75 into 1 at one site.

**Cause.** The first request to stop hid any later cause, each site decided without the others' reports, and no count spanned launches.

**Fix.** Causes have one order: what needs the user, then what needs an allocation, then what permits a restart. A site waits for the other reports before it exits with 75.
The record counts launches that ask for a successor without a newer checkpoint, and the offer carries that limit to every site.

**Tests.** `chains::*`, `abort_after_the_deadline_signal_ends_the_campaign` and `chain_of_allocations_without_progress_ends`.
