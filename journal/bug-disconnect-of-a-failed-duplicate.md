# `MPI_Comm_disconnect` of the result of a failed `MPI_Comm_idup` crashed

**Found by** an independent, model-run test of the fix for [`MPI_Comm_free`](bug-free-after-a-failed-duplication.md).

**Symptom.** After a verdict, a rank that disconnected the unfinished duplicate crashed, under Open MPI 4 and 5 and MPICH. If the native duplication had finished first, the finder saw a later, site-local communicator
with the same handle miss its delete callback, under 3 of 4 libraries. That was before `MPI_Comm_free` began to release completed duplications, and was not measured again.

**Cause.** `disconnect_communicator` passes the handle to the native library without `defer_free`, although the pending native duplication uses it, and Farlink retains it.

**Fix.** Farlink remembers such a handle, and frees it as `MPI_Comm_free` does. Deferring only while the native part is pending would not do: a rank whose part has ended would wait in the
native call for one that has deferred it.

**Test.** `result_of_a_failed_duplication_may_be_disconnected`.
