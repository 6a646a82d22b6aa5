# Behind a forwarder, a black hole and a following cut added up

**Found by** an independent, model-run test of recorded histories, on real processes: 16 of 18 targeted runs.

**Symptom.** The gateways drop LAN packets above 1,280 bytes. About 3 s later the link is cut for a little less than `failure_timeout`, which is at least 8 s.
Every rank fails with `no relay heard ranks …`, although those ran all the time. Direct connections survive.

**Cause.** One large frame blocks the forwarder's control trunk, and the heartbeats of all its ranks wait behind it. The [test of the path](small-segments.md) began only when the trunk was
replaced, after 1.4 s, and the new trunk could stall again. During the cut the other site learns no newer heard time, and its slack is 2.25 s.

**Attempt.** The forwarder requests that test once a heartbeat has had no answer for 250 ms. The timeouts that close connections are unchanged.

**What failed.** The first version used the dialer's silence. A status that the relay pushes ends that silence, which delayed the test by 0.8 s: 1 of 240 simulated runs still failed.
The trunk now has its own time, which only an answer resets. The same 240 runs then passed. The finder's script was not run again.

**Cost.** While a relay answers late, each forwarder opens up to two short connections a second to it, without TLS.

**Undone.** With this change and two of the [rate control](bug-low-rate-with-late-ranks.md), two tests of the simulator failed that pass without them: 3 of 400 seeds of `repeated-carrier-loss` ended with an error (none without),
and seed 1 of `100gbps-rare-loss` exceeded its floor by 341 ms instead of 154. Which change causes which was not isolated.
The history has the code in the commit "Test the path of a forwarder's trunk as soon as an answer is late".

**Test.** `known_issue_black_hole_behind_a_forwarder_adds_to_a_following_cut`. Its scenario failed in 13 of 16 seeds.
