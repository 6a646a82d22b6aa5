# A hand-written element arrived with a wrong value

**Found by** an independent, model-run test of the Rust API.

**Symptom.** `receive_message` of 1,000,000 `Option<f64>` values, packed as a flag and a value, returned `Ok` with 144 to 180 wrong
elements. No fault was needed.

**Cause.** Chunks end inside elements and arrive in any order. For each part, the receiver packed the buffer's old element, patched the
part and unpacked it again. That is lossless only if every byte pattern survives a round trip, which `Element` does not require.

**Fix.** `Assembler` keeps the parts of a split element until the last has arrived, and unpacks it once. A message that ends inside an
element still overlays the old element's packed form, once, because programs may receive `[f64]` into `[[f64; 3]]`. Dropping that tail
was considered, and would lose bytes without an error.

**Cost.** One allocation for each split element, where there were two. Not timed.

**Test.** `elements::elements_that_chunks_split_are_unpacked_whole` in `crates/farlink/tests/api`: 195 wrong elements without the fix.

**Later.** [datatype-formats.md](datatype-formats.md) turned the remaining wrong value into an error.
