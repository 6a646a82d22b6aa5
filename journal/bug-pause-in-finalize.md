# A rank that stopped in `MPI_Finalize` hung its site

**Found by** an independent, model-run test of the job's life cycle.

**Symptom.** A rank was paused while its site waited for the other one. Its neighbors then waited in the native `MPI_Finalize` for good,
and `farlink status` said `HEALTHY: finished`.

**Cause.** The local path stopped probing once the site had settled, and both paths stopped before the native finalize.

**Fix.** The local path tells *settled* from *finished*. An MPI rank finishes only after the native finalize has returned, and leaves
when the whole site has. Until then the ranks probe each other, any exit is a failure, and the relays still get verdicts.

**Rejected.** A timeout on the native finalize would end a healthy job whose library is slow. Probing on without a second barrier cannot
tell a killed rank from one that has left regularly.

**Limit.** MPICH's finalize frees `MPI_COMM_WORLD` before it waits, so the native abort fails there, and `mpiexec -disable-auto-cleanup` keeps
the paused rank. An abort on a duplicate of that communicator crashed inside MPICH instead.

**Cost.** `MPI_Finalize` returns only when the site's slowest rank has left the native one. A summary has a third set. Not timed.

**Tests.** `site_ends_when_a_settled_rank_pauses`, `site_ends_when_it_loses_a_rank_in_the_native_finalize` and, against a false verdict,
`slow_native_finalize_is_no_failure` in `crates/farlink-cli/tests/mpi`.
