# A cut between two relay subsets ended a job that had a route

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** With `shared` or `subset` attachment and three or more relays a site, two gateways lost their paths to two gateways of the other site.
After `failure_timeout` both sites failed with "no relay heard ranks 5, 7", although every rank could reach a relay with all its paths.
A firewall that admitted only one peer for each relay had the same effect.

**Cause.** A relay told its ranks to add another only if it had no good path to a site. Its remaining peers need not have every rank of that site.

**Fix.** At a site with subsets, a relay is also impaired once a sibling has reported for 1 s a live peer that this relay does not hear. The delay keeps
the ranks from moving whenever the relays notice a peer's death at different times. The reports already had that list, so the protocol is unchanged.
A rule about unreachable ranks was rejected without a trial: it stops holding once the ranks have added relays, so they would release them every 5 s.

**Cost.** During a partial cut, the ranks of both ends of each cut path use further relays, even if they have a route. If at most one relay of a site has all paths,
its ranks connect to every relay. That was not measured at a large site.

**Limit.** A sibling listed only the peers of links in the state `Fast`, so slow links needed [a further fix](bug-cut-between-relay-subsets-on-a-slow-link.md).

**Test.** `ranks_add_relays_after_a_cut_between_their_subsets` and `ranks_add_relays_if_each_relay_reaches_only_one_peer`. Without the fix, 18 and 8 of their 32
messages arrive. With it, the finder's three cases exit 0 at both sites, in one run each.
