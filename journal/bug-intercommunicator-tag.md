# `MPI_Intercomm_create` consumed a message of the program

**Found by** an independent, model-run test of the MPI layer.

**Symptom.** With a wildcard receive pending on `peer_comm` the call hung. With an unreceived message of its tag, Farlink consumed that message and
aborted.

**Cause.** The leaders exchanged their groups as ordinary messages on `peer_comm`, with the program's tag.

**Fix.** On a communicator that spans sites they use a context of their own, derived from its context. On a native one they first create a private
communicator with a native call, because only the library can tell two native communicators apart: one fixed context for all of them would mix the
concurrent calls of two threads.

A first version did that under every library, and an independent, model-run test of the fix broke it three ways under Open MPI: its
`MPI_Comm_create_group` sends with the program's tag too, queues behind an `MPI_Comm_idup` that one leader has started, and its
`MPI_Intercomm_create` refuses an intercommunicator as the peer. So on a native `peer_comm` of Open MPI the leaders still use the program's tag,
as that library does without Farlink.

**Cost.** One more native creation between two leaders of one site. Not timed.

**Test.** `libraries::intercommunicator_creation_leaves_the_programs_messages`.
