# Some native waits held a failed site without a limit

**Found by** an independent, model-run test of [the limit for a waiting site](bug-waiting-site-has-no-limit.md).

**Symptom.** After a declared failure, a site outlasted `checkpoint_timeout` if a rank was in `MPI_Win_wait`, `MPI_Buffer_detach` or a site-local `MPI_Comm_disconnect`, or in a loop of `MPI_Win_test` or `MPI_Parrived`.

**Cause.** These calls had no tracker, so their rank counted as computing.

**Fix.** The two tests are polls. The others, `MPI_Win_start` and `MPI_Win_complete` are calls that may work: they count for `checkpoint_timeout`, but neither for the early end nor for a deadlock report.

**Still open.** Blocking file calls, passive one-sided calls, and MPI 4.1's calls that flush or detach a buffer.

**Tests.** `site_in_an_active_one_sided_call_ends_although_no_rank_gives_up`, `site_in_a_native_disconnect_or_detach_ends_although_no_rank_gives_up`.
