# A blocking send to a wildcard receive never returned

**Found by** an independent, model-run test of third-party software.

**Symptom.** Under Open MPI's libfabric transport, two ranks of a site hung in `MPI_Irecv(MPI_ANY_SOURCE)`, `MPI_Send`, `MPI_Wait`. Under
4.1.4 a synchronous send to a wildcard never completed, although its message arrived.

**Cause.** Farlink matched wildcards from a callback of Open MPI's progress loop, which that transport's blocking send never enters. Its
matched receive also sends no acknowledgment.

**Fix and cost.** Those of [bug-wildcard-data-loss.md](bug-wildcard-data-loss.md). The local path has its own thread, which matches
while the program blocks in any native call. Polling in `MPI_Send` would have left native collectives and the acknowledgment.

**Tests.** `site_messages::blocking_send_reaches_a_wildcard` and `site_messages::synchronous_send_to_a_wildcard_completes`, under `ofi`.
