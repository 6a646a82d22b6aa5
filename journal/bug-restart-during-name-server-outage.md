# A supervised relay that crashed during a name server outage never returned

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** The restart ended with "Temporary failure in name resolution", the supervisor exited with it, and the job failed.

**Cause.** Status 1 was final, also for a restart.

**Fix.** A restart that cannot start exits with status 75, and the supervisor repeats it each second. The first start still fails at once, which is
where a mistake shows. Repeating every status 1 was rejected, because it would also restart a relay that has ended on purpose.

**Cost.** None. The relay stays down for as long as the name server does.

**Test.** `connections::supervisor_repeats_a_restart_that_fails` in `tests/relay`. Its cause that passes is a missing directory.
