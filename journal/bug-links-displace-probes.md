# Links that shared a slow gateway displaced each other's probes

**Found by** the simulator's scenario `probes-fill-slow-gateways`: 3 of 600 seeds. All figures are simulated.

**Symptom.** With four sites, and every gateway slowed to 2 Mbps, a healthy job got a link verdict at `T` = 1 s.

**Cause.** A link that is down writes nothing, so that its probes pass. But the relay's other links use the same gateway. They stayed `Fast`, mostly with the warm-up's
padding, because one echo from any of their peers counts as feedback. TCP's retransmissions kept a queue of one jumbo packet full, and the probes were lost for over 3 s.

**Fix.** While one link has been unheard for 0.8 to 4 s, any other link of that relay counts as overloaded if a peer's heartbeats or a stream's confirmations are overdue. It
closes its connections and becomes `Slow`, and its peers follow. A link without such losses ignores the cut of another.

**Wrong guess.** Slowing every link whose estimate was below 8 Mbps failed 10 of 1,000 seeds. The estimates dated from before the slowdown, and open connections went on retransmitting.

**Cost.** A link that loses a peer in the first seconds of another link's cut reconnects, and measures its rate again.

**Result.** That scenario failed none of 800 seeds, and none of 3,000 before other changes of the protocol. With gateways at 1 Mbps, 2 of 1,500 seeds still fail, against 27 of 300.

**Test.** The scenario `links-overload-their-shared-gateways` failed under 4 of 100 seeds before, and under none of 1,000 now.

## A link that stayed fast beside an overloaded one

**Found by** that test, under seed 30, after unrelated changes had moved the traces: 1 of 600 seeds.

**Cause.** One link of a relay became `Slow` for overdue feedback, but an occasional probe still passed. A second link stayed `Fast`, and lost packets, for another 1.4 s.

**Fix.** For 2 s, one link's overload is the same evidence as its outage. Only jobs of three or more sites are affected.

**Result.** Of 400 seeds, those in which a link was down for over 1.25, 1.5 and 2 s fell from 12, 6 and 3 to 6, 2 and 0. Seed 30 had failed after 2.3 s; the longest is now 1.6 s.

## Still open

The rate of failures depends on the queue and the round trip. With gateways at 1.2 Mbps, a round trip of 250 ms and a queue of 1 ms, 7 of 20 seeds end the job: six with a
link verdict, and one with an unreachable rank. They were not traced. The test is `known_issue_slow_gateways_with_short_queues_end_a_job_of_four_sites`.
