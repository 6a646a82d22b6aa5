# `MPI_Comm_free` ran no delete callback while a wildcard receive existed

**Found by** an independent, model-run test of the MPI layer.

**Symptom.** A library that releases its wildcard receive in an attribute's delete callback never got that callback.

**Cause.** The receive needed the native communicator for its probes, so Farlink deferred the free until the receive had ended.

**Fix and cost.** Those of [bug-wildcard-data-loss.md](bug-wildcard-data-loss.md). No receive uses the native communicator, so the free
happens at once.

**Test.** `site_messages::delete_callback_may_release_a_wildcard`.
