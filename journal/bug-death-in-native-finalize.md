# A death inside the native finalize failed no survivor

**Symptom.** A host's last rank was killed inside the native `MPI_Finalize`. Under a launcher that keeps the other ranks running, those returned `MPI_SUCCESS` and exited with 0.

**Cause.** A rank announced *finished* when it left the native finalize, and from then on took any exit for a regular one: a peer leaves once it knows that all have finished, and its
last summary can be lost. So whether a death counted depended on a race with the survivor's own native finalize. The same race existed within a host.

**Fix.** The local path has one more stage. A rank is *released* when it has left the native finalize, and *finished* when it knows that all are released. No rank leaves before all are finished,
so an exit that a rank sees before it has finished is a failure. A summary counts failed ranks as released, and follows their notices, so the failure reaches every rank first.
A TCP reset needs the report of `exec` until then, as during the run. The survivors publish the failure before they stop their endpoints. Rust ranks pass both stages at once.

**Rejected, by reading.** Asking the relays about each exit of a rank that is not known to have finished: without an answer, the rank must guess.

**What remains.** A rank that dies in the rest of `MPI_Finalize`, after it has left the native one, fails its own `exec`, but survivors that have finished return `MPI_SUCCESS`: in 4 of 71 random kills.
The other sites [keep their outcome](bug-finalize-at-one-site.md).

If a script hides that death, as in 1 of those kills, `exec` [waits for the site's other ranks](launch-outcome.md#when-the-launcher-sees-it) before it exits with 1. The `exec` of a rank that has finalized reports no exit, so that wait
lasts `failure_timeout` + 3 s. Two fixes were rejected, by reading. A report of each successful exit adds a request to every relay for every rank of every good run, and 2 s if a relay is down.
Ending the wait once the survivors have finalized lets the launcher kill them while they write their results.

**Cost.** One more round of summaries in `MPI_Finalize`, and a fourth set in each, in protocol version 8. Not timed.

**Tests.** `site_ends_when_the_last_rank_of_a_host_dies_in_the_native_finalize` and `exit_before_the_end_of_a_staged_finalize_fails_the_ranks_that_have_ended_theirs`.
