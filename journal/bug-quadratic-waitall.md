# `MPI_Waitall` took quadratic time in its native requests

**Found by** an independent, model-run test of the fixes of finalize and of `MPI_Waitall`.

**Symptom.** Under MPICH 5, 100,000 site-local receives beside one cross-site receive took over 100 s instead of 0.13 s.

**Cause.** The fix for collective writes tested the whole array at every poll, and one test receives only a few messages.

**Fix.** After each test the wait pauses those tests for ten times its duration, up to 100 ms. Its ordinary polls advance the library meanwhile.

**Cost.** A collective write in a long array advances less often.

**Test.** `native_resources::waitall_does_not_scan_its_native_requests_at_each_poll`.
