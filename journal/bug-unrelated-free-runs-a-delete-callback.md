# An unrelated `MPI_Comm_free` runs the delete callbacks of a deferred parent (open)

**Found by** an independent, model-run test of the fix for [failed duplications](bug-free-after-a-failed-duplication.md), of which it is a regression.

**Symptom.** Every rank freed the parent right after its failed `MPI_Comm_idup`. Later, only the even ranks freed a duplicate of `MPI_COMM_SELF`. That ran the parent's callback, with `MPI_File_close`, at those ranks alone,
and the site hung (3 of 3 runs, one each under Open MPI 4 and 5 and MPICH). Without a later free, the callback never runs. Before the fix, the program crashed or wrote no checkpoint.

**Cause.** `free_communicator` releases the completed duplications in every call, whatever its group.

**Left to try.** No fix was tried. Only a free of one of the two handles, and finalize, could release them.

**Test.** `known_issue_unrelated_free_runs_the_delete_callback_of_a_deferred_parent`.
