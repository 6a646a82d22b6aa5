# `check --offline` accepted a `relay_memory` that relays refuse

**Found by** an independent, model-run test of the operator's commands.

**Symptom.** With `relay_memory = "16 MiB"`, `check --offline` exited with 0, and no relay started.

**Cause.** The minimum was checked only for a given relay, so that ranks and `status` still load older job files.

**Fix.** `check --offline` checks it too, and exits with 2.

**Test.** `relay_refuses_a_relay_memory_that_its_process_would_exceed`, which had expected 0.
