# Several failed `MPI_Comm_idup` calls block site-local constructors (open)

**Found by** an independent, model-run test of the fixes for failed duplications.

**Symptom.** After a cut, every rank called `MPI_Comm_idup` and `MPI_Wait` five times on one parent, the odd ranks 300 ms later. `MPI_File_open` or `MPI_Comm_dup` on the site's communicator then hung in 9 of 11 runs
under Open MPI 4. The finder saw no hang with up to three calls, with four ranks a site, with `MPI_Comm_dup`, or under Open MPI 5 and MPICH.
So the advice for an [omitted call](bug-omitted-duplication-blocks-constructors.md), to make it at every rank, did not suffice.

**Cause.** Each failed request completes while its native duplication is pending, so Farlink overlaps native calls that the program has serialized. That Open MPI 4 then mismatches their steps is inferred, not traced.

**Left to try.** No fix was tried. Waiting for the native part would hang if a member omits the call. Omitting the next native call has failed before, because the members can decide differently.

**Test.** `known_issue_several_failed_duplications_block_site_local_constructors`. It fixes the order of the ranks' calls with barriers.
