# An `MPI_Comm_idup` that a member omits after a verdict blocks site-local constructors (open)

**Found by** an independent, model-run test of the clients.

**Symptom.** After a cut, one rank of each site got its error from `MPI_Comm_idup`. The other had got an error earlier, and omitted the call. `MPI_File_open` on the site's communicator
then hung (4 of 4 runs under Open MPI 4 and 5, 0 of 2 under MPICH).

**Cause.** The native duplication starts before any agreement, because the call may not block, and must return the handle and copy the attributes. It cannot be cancelled, and never completes without the other member.
Open MPI appears to order later creations behind it; that was not traced.

**Failed attempt.** `MPI_Comm_idup` returned the error without a native call if the rank already knew of a failure among the members. The finder's program then passed (2 of 2 runs).
But a program in which every rank makes the call, one before the verdict and one after it, then hung in its next constructor (3 of 3 runs, and 0 of 3 without the change). That order is ordinary, because a verdict takes
`failure_timeout`. The change was removed.

**Left to try.** A rank may omit the native call only if no other member of its site has made it or will. Each rank would have to report its count of duplications after a verdict, from a thread of Farlink's.
Even that cannot help if one member has started before the verdict, and another omits the call.

**Tests.** `known_issue_omitted_non_blocking_duplication_blocks_site_local_constructors`. `duplication_that_only_one_rank_starts_before_a_verdict_permits_a_checkpoint` has the program that the attempt broke.
