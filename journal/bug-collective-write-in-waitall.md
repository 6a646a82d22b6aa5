# `MPI_Waitall` hung on a collective write beside one of Farlink's requests

**Found by** two independent, model-run tests of the MPI layer.

**Symptom.** Under MPICH's family, a rank waited for its `MPI_File_iwrite_all` and for a message that depended on that write, and never
returned. Once the local path carried the site-local messages of spanning communicators, a message within the site sufficed.

**Cause.** `MPI_Waitall` and `MPI_Testall` tested native requests only after all of Farlink's had completed. Those of ROMIO advance only
when they are tested.

**Fix.** `MPI_Waitall` passes its native requests to `MPI_Testsome` while it waits, and keeps their statuses. An incomplete `MPI_Testall`
goes on to the native library, unless the array is known to have only pending requests of Farlink's. The first attempt waited with the
native `MPI_Testall`, which fails on a persistent collective; an existing test caught that.

**Cost.** One native test for each poll of an array that mixes both kinds, and under MPICH's family for each `MPI_Testall` of a partly
complete array. Not timed.

**Tests.** `native_resources::waitall_and_testall_advance_a_collective_write` and `waitall_keeps_the_status_of_a_native_request`.
