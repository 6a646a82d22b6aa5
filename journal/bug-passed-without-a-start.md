# `run` said PASSED for a program that never started

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** `farlink run scenarios/cut-permanent.toml -- ./typo` exited 0.

**Cause.** Any exit status other than 0 met `expect = "fails"`.

**Fix.** The statuses 126 and 127 fail every run, and a failure before the scenario's first fault is not the expected one.

**Cost.** None.

**Test.** `programs::program_that_cannot_start_never_passes` and `programs::failure_before_the_first_fault_is_not_the_expected_one`.
