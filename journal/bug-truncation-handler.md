# A truncated receive aborted the job despite `MPI_ERRORS_RETURN`

**Found by** an independent, model-run test of the MPI layer.

**Symptom.** Under MPICH, a truncated site-local message ended the job in a wildcard `MPI_Recv`, in a ring `MPI_Sendrecv`, and in any
`MPI_Recv` beside a pending wildcard.

**Cause.** Farlink turned the blocking call into a native request, to poll it. `MPI_Test` raises its error on the world's handler.

**Fix and cost.** Those of [bug-wildcard-data-loss.md](bug-wildcard-data-loss.md). On a spanning communicator Farlink detects the truncation
and selects the handler itself. On any other the blocking call is always forwarded.

**Test.** `site_messages::truncation_uses_the_handler_of_its_communicator`.
