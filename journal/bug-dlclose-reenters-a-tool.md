# `dlclose` calls a preloaded tool's `dl_iterate_phdr` from within its `dlclose` (open)

[Hidden exports](hidden-exports.md) have since replaced this mechanism, and closed its open cases.

**Found by** an independent, model-run test of the fix for [lost stubs](bug-stubs-without-init-function.md).

**Symptom.** An executable that does not link MPI hung in `dlclose`, under a tool that takes one mutex in its wrappers of `dlclose` and `dl_iterate_phdr`: 2 of 2 runs for each order in `LD_PRELOAD`.
The native run passed. The tool was the finder's own; no released tool is known to do this.

**Cause.** Unless MPI is global, `dlclose` inspects the loaded objects with `dl_iterate_phdr`. A tool before Farlink calls Farlink's `dlclose` with its mutex held. A tool after Farlink
gets `inspect_and_close` from `dlsym`, because the C library's symbol is redirected. That second order is a regression of the redirection, which stays, because the bug that it fixes is a wrong answer.

**Left to try.** No fix was tried. A thread-local flag around the call of the next `dlclose` would skip the second inspection, which helps only a tool after Farlink.

**Test.** `known_issue_dlclose_reenters_a_preloaded_tool`. Its tool exits at the nested call instead of waiting.
