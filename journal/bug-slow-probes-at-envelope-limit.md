# Probes and posted receives behind the envelope limit were slow

**Found by** an independent, model-run test of the clients.

**Symptom.** Behind 600,000 unreceived messages, a loop of `MPI_Probe` and `MPI_Recv` for another tag got about 4,400 messages a second, and 86,000 without the probe. Many receives of one tag that were posted together were as slow.

**Cause.** Only a new receive sent its demand at once. A probe, and a receive behind one whose demand had been served, waited for the next credit check, every 250 ms.

**Fix.** A probe demands its message at its first miss after a success or a check. A frame whose message has matched repeats the demand for the next receive of that channel.

**Cost.** That receive's message may already be on its way, which [let further envelopes pass the limit](bug-repeated-demand-passes-limit.md).

**Tests.** `probe_behind_the_envelope_limit_demands_its_message_as_soon_as_a_receive_does` and `posted_receives_behind_the_envelope_limit_get_one_window_for_each_round_trip`.
