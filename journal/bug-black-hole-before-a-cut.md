# Behind a forwarder, a black hole and a following cut added up

**Found by** an independent, model-run test of recorded histories, on real processes: 16 of 18 targeted runs.

**Symptom.** The gateways drop LAN packets above 1,280 bytes. About 3 s later the link is cut for a little less than `failure_timeout`, which is at least 8 s.
Every rank fails with `no relay heard ranks …`, although those ran all the time. Direct connections survive.

**Cause.** One large frame blocks the forwarder's control trunk, and the heartbeats of all its ranks wait behind it. The [test of the path](small-segments.md) began only when the trunk was
replaced, after 1.4 s, and the new trunk could stall again. During the cut the other site learns no newer heard time, and its slack is 2.25 s.

**Fix.** The forwarder requests that test once a heartbeat has had no answer for 250 ms, plus the load allowance of a large site, unless it is already dialing a replacement. The timeouts that close connections are unchanged.
The finder's script then passed in 3 of 3 runs.

**What failed.** Each number is simulated.

| Version | Result |
| --- | --- |
| Use the dialer's silence | A status that the relay pushes ends that silence, which delayed the test by 0.8 s: 1 of 240 runs still failed. The trunk now has its own time, which only an answer resets |
| Test beside the dials of a replacement | Errors in 7 of 1,000 seeds of `repeated-carrier-loss` instead of 1. Inferred: the gateway repeats the SYN-ACKs of the half-open tests in its next loss, which [blocks its ARP entry](scenario-families.md#carrier-loss) |
| A timer of its own | Seed 1 of `100gbps-rare-loss` exceeded its floor by 341 ms instead of 154. The timer of the notices suffices, and gives 154 again. Seeds 2 to 6 take 92 to 250 ms without any of these changes |
| No test below a `failure_timeout` of 8 s, where the trunk is replaced after 250 ms anyway | The wrong guess: at 5 s, 3 of 48 seeds still failed with the cut at 3.5 s |

The second and third were first committed and undone together with two changes of the [rate control](bug-low-rate-with-late-ranks.md), which caused neither of these failures.

With the cut 2.5 to 4 s after the black hole and a timeout of 8, 10 or 20 s, 113 of 144 seeds failed before. The last version had no error in 864 runs, with timeouts of 3 to 20 s.

**Cost.** While a relay answers late, each forwarder opens up to two short connections a second to it, without TLS.
With a timeout of 8 s, `repeated-carrier-loss` has an error in 11 of 4,000 seeds instead of 4. With its own timeout of 3 s, it has one in 1,000, as before.

**Tests.** `black_hole_behind_a_forwarder_does_not_add_to_a_following_cut`, `black_hole_behind_a_forwarder_does_not_add_to_a_cut_with_a_short_timeout`.
