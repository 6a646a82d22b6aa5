# `verify` ignores the statistics of relays with their own names

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** Relays such as `gw-ocean-1` exceeded `relay_memory`, and `verify` said `PASSED` (6 of 6 runs). With the files renamed to `ocean-1.jsonl` and so on, it said `FAILED` (4 of 4).

**Cause.** It opens only the scenario's generated names, takes a missing file for no samples, and counts a peak of 0 as checked.

**Fix.** It checks every `NAME.jsonl` of the directory that has a relay's samples.

**What failed.** The first version failed on a file that was not UTF-8, and took another tool's `resident_bytes` for a relay's.

**Rejected.** Refusing such a file: stored runs must keep loading.

**Test.** `verify_checks_the_statistics_of_a_relay_with_its_own_name`.
