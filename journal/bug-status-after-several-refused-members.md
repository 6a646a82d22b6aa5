# `status --run` gave the previous success for members that were refused together

**Found by** an independent, model-run test of the operator's commands.

**Symptom.** The members of an ensemble had finished, one site's relays restarted, and the members were submitted again at once, with another secret or release. Every `exec` failed,
but `status --run` said `HEALTHY: finished` for 1 of 4 members, and for 6 of 8. A link outage of over 10 s had that effect on a single member.

**Cause.** A relay without a slot for the name kept one refusal, for 10 s, until another relay reported that name. The next name overwrote it.

**Fix.** The relay keeps the latest refusal of up to 1,024 names, for the 10 minutes in which other relays retain an outcome.

**Cost.** A relay that was paused or cut off for the whole of a later run [still reported the refusal](bug-refusal-outlasts-a-missed-run.md).

**Tests.** `restarted_relay_applies_the_refusal_of_each_name_also_after_an_outage`, `oldest_unknown_name_is_evicted_at_the_limit`.
