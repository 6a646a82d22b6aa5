# A gateway that regains its LAN restarts the timeout at a later cut

**Open.** No fix has been tried.

**Found by** an independent, model-run campaign of generated seeds, in seed 97069535. It is older than the latest fixes, and was not tried with real processes.

**Symptom.** One gateway of a site loses the link, and the other its LAN, so the site's ranks have no route. The link is cut later, and the second gateway regains its LAN during that cut.
In the seed, the site's operations failed 5.5 s late at `T` = 16.6 s. In a reduced scenario at `T` = 10 s, the outage begins at 1.3 s and the cut at 7.3 s, and all 40 seeds are late: the first fails at 19.3 s.
None of 40 is late if the LAN does not return. The return of the first gateway is not needed, and `cut_lan` has the same effect as `carrier_loss`.

**Cause.** Not traced. The error comes when a verdict on the later cut alone is due, so the ranks probably get a time from before that cut, at which only the gateway without a LAN heard the other site.
[The rules for overlapping outages](overlapping-outages.md) should withhold it. Unlike in [the other open overlaps](bug-overlaps-timed-apart.md), nothing returns briefly, and the faults overlap by seconds.

**Test.** `known_issue_return_of_a_gateway_without_a_lan_restarts_the_timeout_at_a_later_cut`, in the simulator.
