# The first lazy call of a private stub set `dlerror`, and waits for constructors

[Hidden exports](hidden-exports.md) have since replaced this mechanism, and closed its open cases.

**Found by** an independent, model-run test of the [lazy binding](bug-lazy-call-bound-to-stub.md), before any release had it.

**Symptom.** After that call, `dlerror` named an undefined symbol. A constructor that joined a thread with such a call hung.

**Cause.** The call asks `dlsym` whether the global scope has the function. That leaves an error, and takes the lock that `dlopen` holds during constructors.

**Fix.** The call clears the error.

**Open.** The hang. No way was found to read the global scope without that lock. A look-up on another thread with a timeout was considered, but could choose
the stub wrongly after a pause, which is worse than the hang.

**Tests.** In `load_hook`: `lazy_call_of_a_stub_leaves_no_loader_error` and `known_issue_lazy_call_of_a_stub_waits_for_a_constructor_on_another_thread`.
