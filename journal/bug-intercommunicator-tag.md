# `MPI_Intercomm_create` consumed a message of the program

**Found by** an independent, model-run test of the MPI layer.

**Symptom.** With a wildcard receive pending on `peer_comm` the call hung. With an unreceived message of its tag, Farlink consumed that message and
aborted.

**Cause.** The leaders exchanged their groups as ordinary messages on `peer_comm`, with the program's tag.

**Fix.** On a communicator that spans sites they use a context of their own, derived from its context. On a native one they first create a private
communicator with a native call, because only the library can tell two native communicators apart: one fixed context for all of them would mix the
concurrent calls of two threads. Open MPI uses the program's tags for that call, as it does without Farlink.

**Cost.** One more native creation between two leaders of one site. Not timed.

**Test.** `libraries::intercommunicator_creation_leaves_the_programs_messages`.
