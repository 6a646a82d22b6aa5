# The load hook crashed beside an I/O tracer, and on an object with a high link address

**Found by** an independent, model-run test of the load hook, before any release had it.

**Symptom.** Every rank got SIGSEGV before `main`.

**Causes.** The hook runs before the constructors of preloaded tools, but wrote through libc's `pwrite64`, which such a tool had wrapped and not yet resolved.
And it took an entry of a dynamic section for unrelocated if it was below the load offset, which is wrong once that offset has wrapped.

**Fix.** The writes use raw system calls. The offset is compared as a signed number, and an address far from the dynamic section is a link address too. That
second rule is for a read-only section with a high link address, which that test's report expects of the vDSO of old kernels; no such kernel was available.

**Rejected.** Choosing whichever of the two addresses is nearer to the dynamic section: it fails for an object that is larger than its load offset.

**Cost.** None.

**Tests.** `load_hook::hook_calls_no_wrapper_of_a_tool_before_its_constructor` and `load_hook::object_may_be_mapped_below_its_link_address`.
