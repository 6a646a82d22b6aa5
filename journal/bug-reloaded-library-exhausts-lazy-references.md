# Reloads of one library exhaust the lazy references (open)

[Hidden exports](hidden-exports.md) have since replaced this mechanism, and closed its open cases.

**Found by** an independent, model-run test of the fix for [references beyond the limit](bug-lazy-references-beyond-the-limit.md), of which it is a regression.

**Symptom.** A program loaded, used and unloaded a library with 16 `RTLD_LAZY` stubs 200 times at changing addresses, and then loaded MPI. Every call had reached its stub, but `MPI_Init` refused the program
in 2 of 2 runs. With 50 reloads it passed.

**Cause.** `lazy_binding` never frees a slot, and `private_stubs` records the refusal although no MPI library is loaded.

**Left to try.** No fix was tried. The slots of an unloaded library could be reused.

**Test.** None was written.
