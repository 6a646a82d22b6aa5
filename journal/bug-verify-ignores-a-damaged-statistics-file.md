# `verify` ignores a damaged statistics file

**Found by** an independent, model-run test of the fix for [relays with their own names](bug-verify-ignores-named-relays.md).

**Symptom.** Such a relay's edited samples exceeded the memory limit. With one appended byte that is not UTF-8, the failure became `PASSED`, without a warning.

**Cause.** `verify_run` takes a file that it cannot read for another tool's.

**Fix.** A file is a relay's if any of its lines, read as bytes, is a sample. Such a file must then be UTF-8, as one with the scenario's name always had to be.
A relay without a file no longer counts as a checked case.

**Rejected, and not built.** Decoding the file lossily would drop the damaged line, which may be the one with the peak.

**The same with valid UTF-8.** A later test truncated a line with a sample of 900 MB, which was skipped. Only a last line without its newline may now be invalid.
A relay that restarts after a power loss can append to such a line; `verify` then names the line, and the user may remove it.

**Tests.** `verify_refuses_a_damaged_statistics_file_of_a_relay_with_its_own_name`, `verify_skips_a_truncated_sample_only_in_the_last_line`.
