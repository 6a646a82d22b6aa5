# A persistent receive wrote to the buffer of an earlier one

**Found by** an independent, model-run test of the clients and connectors.

**Symptom.** Under Open MPI 4, after a truncated persistent receive on the world, a new one on a site-local communicator took a message of
the world into the old buffer, and succeeded.

**Cause.** Farlink kept the arguments of each native persistent receive by its handle, to order it behind wildcards. The library frees a
persistent request that fails, and gave the handle to the next one.

**Fix and cost.** Those of [bug-wildcard-data-loss.md](bug-wildcard-data-loss.md). Farlink keeps no state for a native request any more.

**Test.** `site_messages::persistent_receive_forgets_a_failed_one`.
