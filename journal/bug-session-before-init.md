# `MPI_Init` aborted after `MPI_Session_init`

**Found by** an independent, model-run test of the clients and connectors.

**Symptom.** Under MPICH 5, a program that opened a session first ended with `the MPI library provides thread level 0`.

**Cause.** The session had fixed the library's thread level, and Farlink required `MPI_THREAD_MULTIPLE`.

**Fix.** That of [bug-forced-thread-level.md](bug-forced-thread-level.md): Farlink requires no level. It has no cost of its own.

**Test.** `site_messages::session_may_precede_initialization::under_extra_mpich_5`.
