# A pending direct receive hid a deadlock

**Finder.** An independent, model-run test of the MPI layer, after direct transfers were restored. No release had it.

**Symptom.** A rank had posted `MPI_Irecv` for 400 kB from its own site, and then deadlocked in a site-local call. `deadlock_timeout` never applied.

**Cause.** The library finished the transfer during the native call, but only a poll of the [native channel](native-channel.md) shows that. So the message counted as in flight for good.

**Fix.** A direct receive no longer counts once its rank has not polled for a second, plus one for each MiB of its pending transfers.

**Test.** `deadlock_timeout::direct_receive_that_completes_during_a_native_call_hides_no_deadlock`.
