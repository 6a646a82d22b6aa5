# `verify` passed samples and histories that lacked a part

**Found by** an independent, model-run test of gateways and operator commands.

**Symptom.** One flipped bit in the key `resident_bytes` hid a sample above the memory limit, as did `{}` or `[]` in its place. A history passed without the record of its join or of its workload.

**Cause.** Every field of a sample had a default, for the files of earlier releases. For the same reason, the first records of a history were optional.

**Fix.** Only the two fields that the first release lacked have defaults. A history with events must begin with its join, and have both records of its settings, unless no rank has any, as in the first release.

**Limit.** The files have no checksum, so a flipped digit still passes.

**Test.** `verify_refuses_a_sample_or_a_history_that_lacks_a_part`. The sample in `verify_skips_a_truncated_sample_only_in_the_last_line` had two fields, and is now complete.
