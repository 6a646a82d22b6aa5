# A link that was heard during an outage of the LAN ended that outage

**Found by** an independent, model-run campaign of generated seeds: 3 of 115,000.

**Symptom.** Outages of a gateway's LAN and of the link overlapped, and together outlasted `T` + 3 s. The ranks behind that gateway got their error up to `T` late.

**Cause.** After an outage of its LAN, a relay gives its ranks no link time from within it. That rule had two holes.
- A relay that started during the outage had no earlier heartbeat, so it saw no outage.
- The link time was lowered to the start of the outage, although the link might have been down then.

**Fix.** The LAN's silence counts from the relay's start. The link time is lowered to at most 0.5 s after the one at the last heartbeat.

**Cost.** A relay whose first rank attaches more than 0.6 s after its start needs one more answer of the other site before its ranks hear the link.

**Tests.** The simulated scenarios `relay-starts-without-its-lan` and `link-returns-within-a-lan-outage` failed under all 60 seeds before.

**Still open.** One site's LAN returns less than 0.75 s after the other's has failed, and fails again at once. The other relay still reports its ranks, and its correction no
longer arrives. The one such seed was 0.6 s late.
