# A reduction that one site's library rejected mixed with the next collective

**Found by** reading, in a search for ways in which the creation of a persistent collective can fail at only one site.

**Symptom.** Open MPI accepts `MPI_SUM` on `MPI_BYTE`, and MPICH rejects it. Under `MPI_ERRORS_RETURN`, the second site's call returned an error, and its
next collective then matched the first site's pending one.

**Cause.** The check of a predefined operation that Farlink has no kernel for is the native library's, and a call that failed it took no call index.
The other checks of a collective's arguments give the same result at every site, and an `_init` function creates no native object but its request.

**Fix.** If the ranks' libraries differ in version, path or build, such a call still runs its schedule, with a failure notice in place of each value. Every member
whose result depends on that site gets an error.

**Cost.** In such a job, the error of a non-blocking or persistent form comes at its completion, and a rank that makes the erroneous call alone waits.

**What failed.** The first fix compared only version and path, so two builds of one distribution counted as one library. The comparison now includes the
sizes of the library's segments and its notes, which have the build id. Without build ids, two builds whose segments have equal sizes to the byte still count as one.

**Rejected, without a trial.** A checksum of the code: on older linkers its segment also has the symbol table, which Farlink changes. Running the schedule in every
job would delay the error of a non-blocking call in the usual job too, which has one library.

**Tests.** `native_limits::reduction_that_one_library_rejects_fails_at_both_sites` and `reduction_that_one_build_of_a_library_rejects_fails_at_both_sites`.
