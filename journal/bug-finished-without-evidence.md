# `launch` reported `finished` without a join, or after a signal

**Found by** three independent, model-run tests.

**Symptom.** A command without `farlink exec`, or a pipeline whose launcher was missing, was `finished`. So was a model that `scancel --signal USR1` had stopped at step 23 of 100,000.

**Cause.** Status 0 was a success unless something contradicted it, and `launch` knew only the signals that the relays had sent.

**Fix.** A success needs a relay's report that the attempt's ranks have finalized. `exec` adds a stop signal to the run log before it exits, whether it got the signal itself or
the rank's handler got it from another process, and fails if no relay answers. That entry only turns a success into status 7: a launcher also sends SIGTERM after a death, which must lead to a restart.

**Cost.** A program that uses SIGUSR2 for diagnostics ends with 7, and needs another launch.

**Tests.** `command_without_a_join_is_no_finish`, `signal_by_any_route_is_no_finish` and `signal_by_another_route_is_no_finish_and_prevents_no_restart`.
