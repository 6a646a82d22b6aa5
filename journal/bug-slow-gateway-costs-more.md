# A slow gateway can cost more than its share

**Found by** running the scenario of `slow_gateway_costs_only_its_share` under other seeds than its one. All figures are simulated.

**Symptom.** One of a site's two gateways carries 40 Mbps of a link of 400 Mbps. The other can fill the link, and the slower of the second and third exchanges takes a
median of 1.035 times the floor. Under 10 of 100 seeds it takes 1.10 to 1.29 times. Every message arrives, and no operation fails.

**Causes.** Traces of the rate controller under six of those seeds show three. Each comes from the assumption that a site's relays can carry equal shares.

1. The slow relay stops serving for a moment, and its return starts a handover. It never reaches an equal share, so the handover lasts its full 5 s. Meanwhile the fast
   relay's rate follows from its estimate of the capacity, and each feedback undoes its probing. Two seeds kept estimates of 303 and 344 Mbps.
2. The fast relay delivers less between two exchanges. That ends a handover at an equal share, half of the link, from which probing takes 0.5 s to reach 330 Mbps,
   and over a second more for the rest.
3. The slow relay still [takes its own queue for that of other users](bug-slow-gateway-competes.md) if its delivery rate and the site's fall together, as during the
   warm-up. It then competes for a share of the whole link, and its queue never stays empty for long enough to end that.

| Attempt | Seeds of 100 above the limit | Worst ratio |
| --- | --- | --- |
| None | 10 | 1.29 |
| A handover ends while probing takes large steps | 5 | 1.29 |
| A handover ends while the estimate is below 92% of the usual capacity | 4 | 1.29 |
| That, and no competition starts while TCP holds a backlog | 3 | 1.24 |

None was kept. Each leaves the bug, and none was measured with kernel TCP, or beside real competing flows. A fix needs shares that follow each gateway's own rate.

**Wrong guess.** The frozen estimate looked like the only cause. It explains six of the ten seeds.

**Fix.** The [model-based controller](rate-controller-model.md) has a model of each gateway, and its shares follow the delivery rates. With its first version, the search of 200 seeds
found none.

**Test.** `slow_gateway_costs_only_its_share` now has 24 seeds.
