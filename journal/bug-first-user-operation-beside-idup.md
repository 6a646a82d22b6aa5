# The first reduction with a user operation hung beside `MPI_Comm_idup`

**Found by** an independent, model-run test of the MPI layer.

**Symptom.** Under Open MPI, a reduction with a user operation hung if only some ranks had started to duplicate the world.

**Cause.** Farlink created the communicator on which it validates operations at first use, and Open MPI ordered that creation behind the
duplication.

**Fix.** `MPI_Init` creates it, as a duplicate of `MPI_COMM_SELF`.

**Cost.** One native context id in every program.

**Tests.** `native_resources::first_user_operation_passes_a_pending_duplication`.
