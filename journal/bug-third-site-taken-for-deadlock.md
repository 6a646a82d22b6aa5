# A wait for a healthy third site was taken for a deadlock

**Found by** an independent, model-run test of the fixes of finalize and of `MPI_Waitall`.

**Symptom.** One of three sites died, and one rank finalized. Its neighbor waited for a rank of the healthy site, which computed, and was ended as
deadlocked.

**Cause.** The detector took any long call after a verdict for a wait within the site.

**Fix.** A rank counts as blocked only once every rank of the other sites has failed or finalized.

**Cost.** Two surviving sites that are both deadlocked keep waiting.

**Test.** `finalize::wait_for_a_healthy_third_site_is_no_deadlock`.
