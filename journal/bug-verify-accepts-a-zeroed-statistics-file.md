# `verify` accepted a statistics file of zeros, or without newlines

**Found by** an independent, model-run test, as a lead.

**Symptom.** `verify` exited with 0 for a relay's file that was all zeros, as a power loss can leave it, or had lost its newlines. It checked none of that relay's memory. Zeros at the end, and lines of spaces, hid samples too.

**Cause.** Any invalid text after the last newline counted as a truncated sample, and any blank line as harmless. A zeroed file with another name than the scenario's counted as another tool's.

**Fix.** Only a prefix of a sample is a truncated one: it begins with `{`, and the parser fails only because the input ends. A `.jsonl` file of zeros counts as a relay's.

The other inputs did not have the mistake: a history or a list of faults with zeros is refused, and a history whose length field runs past its end counts as truncated, which needs a listed kill.

**Test.** `verify_refuses_inputs_that_are_zeroed_or_lack_their_newlines`.
