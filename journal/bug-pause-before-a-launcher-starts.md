# `run --launcher` reports a pause that it has not applied

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A scenario paused a rank for good, before its site's `start_delay` had ended. The report listed the fault and said `PASSED` (4 of 4 runs).
It said `FAILED` for the same pause after the join, and with the built-in workload.

**Cause.** For a launcher's rank without a process, the runner remembers only kills.

**Fix.** It remembers pauses too, and signals the rank's current state once its process exists. The rank can run until that poll.

**Test.** `pause_before_the_start_of_a_launcher_is_applied`.

An independent, model-run test of the fix found the opposite without `--launcher`: such a pause stopped `farlink exec`, which its end did not resume. It now takes
the same path. `pause_before_the_start_of_a_program_without_a_launcher_ends` shows that.
