# A wildcard receive completed before an earlier one of its channel

**Found by** the committed audit, in CI, after site-local messages had moved to Farlink's local path.

**Symptom.** Both of the audit's MPI cases failed: a short message from another site completed while a longer, earlier one with the same source and
tag was still in transfer. Matching and contents were right.

**Cause.** To give the other sites their turn, an MPI wildcard receive claimed an arrived message, as a matched probe does. A claimed message
completes independently of its channel, because its receive may never be posted.

**Fix.** The receive is an ordinary one again, which the endpoint posts first on the path whose turn it is. Probing, and then posting a named
receive, would be wrong if another thread took the message in between.

**Cost.** None measured.

**Test.** `mpi_client_survives_a_mixture_of_faults` and `mpi_client_gets_errors_after_a_long_cut_and_damaged_records_fail`, unchanged.
