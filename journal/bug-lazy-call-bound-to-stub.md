# A lazy call was bound to a private stub too early

[Hidden exports](hidden-exports.md) have since replaced this mechanism, and closed its open cases.

**Found by** an independent, model-run test of the [load hook](bug-function-from-library-handle.md).

**Symptom.** A library that links serial stubs was opened with `RTLD_LAZY`, and then MPI with `RTLD_GLOBAL`. The library's first `MPI_Comm_size` gave 1
without an error. Natively it gives the job's size.

**Cause.** The hook bound every slot as the library loaded. The dynamic linker binds a lazy one at its first call, with the global scope of that time.

**Fix.** An unbound slot points to a trampoline, which makes that choice at the first call.

**Rejected.** A slot that stays unbound reaches a privately loaded MPI library instead of the stub. The hook cannot revise the slot when MPI loads,
because it is not told of `RTLD_GLOBAL`, and does not run when a second `dlopen` promotes a library.

**Limits.** There are 1,024 trampolines, and further slots [fail the job](bug-lazy-references-beyond-the-limit.md). Except on x86-64, a slot of a library with `RTLD_DEEPBIND` gets an MPI library that
becomes global between its load and its first call. Only x86-64 was tested.

**Test.** `libraries::lazy_call_of_a_stub_is_bound_at_its_first_use`.
