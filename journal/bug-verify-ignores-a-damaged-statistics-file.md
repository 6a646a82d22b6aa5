# `verify` ignores a damaged statistics file (open)

**Found by** an independent, model-run test of the fix for [relays with their own names](bug-verify-ignores-named-relays.md).

**Symptom.** Such a relay's edited samples exceeded the memory limit. With one appended byte that is not UTF-8, the failure became `PASSED`, without a warning.

**Cause.** `verify_run` takes a file that it cannot read for another tool's.

**Left to try.** No fix was tried. It could decode the file lossily.

**Test.** `known_issue_verify_ignores_a_damaged_statistics_file_of_a_relay_with_its_own_name`.
