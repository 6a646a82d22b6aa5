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
`MPI_Intercomm_create` refuses an intercommunicator as the peer. So beside a native `peer_comm` of Open MPI the leaders use one fixed
context of Farlink's. Without concurrent calls, two leaders make their calls in the same order, so one context suffices.

**With threads.** Two threads may pass duplicates of one communicator and the same tag, and no public function of Open MPI tells those apart across
processes. So at `MPI_THREAD_MULTIPLE` the leaders at first kept the program's tag. They now add a CRC-32 of the library's own context id to the fixed
context. `open_mpi_fields.rs` reads that id from the private structure, at an offset that it finds from known values. Under Open MPI 5 it is the extended
id, since the members' indexes can differ after `MPI_Comm_create_from_group`.

**Limit.** If that search fails, the leaders use the program's tag, as Open MPI itself does. It succeeds under 4.1.4, 5.0.8 and 5.0.11.

**What failed.** Two other fixes were tried in a C program with two ranks, under Open MPI 4.1.4:

- A private communicator from a native `MPI_Intercomm_create` with a negative tag, which Open MPI does not check. With -1000, it leaves a wildcard receive alone.
  But the library's collectives own the negative tags (`coll_tags.h`), and each non-blocking one takes the next. Beside the 974th `MPI_Ibcast` on `peer_comm`, the creation
  failed in `ompi_get_rprocs`. So it would break programs that run today. It also refuses an intercommunicator as the peer.
- A context of Farlink's that is keyed by `MPI_Comm_c2f` or `MPI_Comm_get_name`. After one rank had duplicated `MPI_COMM_SELF`, a common duplicate was 4 at one rank and 5
  at the other, and its name was empty.

A first search for the extended id used `MPI_COMM_NULL` and `MPI_COMM_SELF`, in which Open MPI 5 leaves it zero. It now uses two duplicates of the world.

**Cost.** Under MPICH's family, one more native creation between two leaders of one site. Not timed.

**Tests.** In `libraries`: `intercommunicator_creation_leaves_the_programs_messages`, `threaded_intercommunicator_creation_leaves_the_programs_messages` and
`concurrent_leaders_distinguish_duplicates_of_a_local_peer`.

**Later.** [open-mpi-private-structures.md](open-mpi-private-structures.md) changed how Farlink reaches the private structure, and what an unknown layout means.
