# The long tail of a large exchange

**Problem.** [On separate machines](where-the-time-goes.md), half of the machines finished the target's exchange within 1.0 to 1.3 times the limit, and the last after 1.7 to 3 times
or more, in an idle network. The last were the busiest pairs, on a slow node or behind slow gateways. **Every figure here is simulated**, unless it says otherwise.

## The model

The simulator had no processor time, and so no tail. `Machines` gives each gateway and node one queue for all that it sends and receives, and a delay on its LAN.
Rates are 2.9 to 5.9 Gbps, of which a gateway forwards half. A node has a delay of 1 to 8 ms. One node in ten has half the rate and 20 to 50 ms, and one gateway in seven half the rate and 40 to 80 ms.
The model has no cost for a packet, no pauses and no loss on a LAN, and a delay is constant.

**The limit** is the longest of three times: the link's, that of the busiest node at its rate, and that of all gateways of a site together, with any choice of routes.

```sh
cargo run --release -p farlink-sim --example machines crates/farlink-sim/examples/unequal-machines.toml SEED
```

That scenario is a quarter of the target: 8 + 8 gateways, 7.5 GB out and 3.25 GB back, with a limit of about 5.2 s. The runs below left out the payload's contents, which saves
wall time. They precede the changes for [short queues](short-and-shared-queues.md) and for [control messages](control-queues.md).
The first run had the real symptom: a pair of 178 MB on a slow node got 8 MB/s for 6 s, and then ran alone at 0.7 Gbps.

## Results

Time ÷ limit: the mean and the worst of two exchanges for each seed. Seeds 1 to 4 guided the work, and seeds 5 to 8 did not.

| Case | Seeds | Before | After | Changes |
| --- | --- | --- | --- | --- |
| With slow gateways | 1–4 | 1.70, 2.31 | 1.14, 1.24 | All |
| | 5–8 | 3.06, 11.06 | 1.14, 1.19 | All |
| 16 + 16 gateways, none slow | 5, 6 | 1.57, 1.83 | 1.14, 1.20 | 1 to 3 |
| A link of 8 Gbps is the limit | 5, 6 | 1.16, 1.31 | 1.04, 1.06 | 1 to 3 |
| One more gateway is lost silently in each exchange, at 40%; the limit counts all | 1–3 | 1.56, 1.86 | 1.23, 1.28 | Earlier forms of 1 to 3 |
| Zipf, half of the bytes | 1–3 | 2.16, 2.60 | 1.49, 1.70 | Earlier forms of 1 to 3 |
| Slow nodes have a fifth of the rate, and are mostly the limit | 1–4 | 1.21, 1.27 | 1.18, 1.25 | 1 to 3 |

Only the first two rows have slow gateways. Single seeds lost up to 0.07 in an exchange. The model was not run with 32 + 32 gateways: 16 + 16 take five minutes.

## The five changes

**1. The largest backlog may hold half of a relay's grants.** It already got every second grant, but could hold only two. A rank's rate is what it holds divided by its delay, so a delay
of 90 ms left it 6 MB/s at each relay. Alone, this took seeds 1 and 2 from 1.43 to 1.28; with changes 2 and 3, four seeds went from 1.14 to 1.11.
*Cost:* a paused rank can hold 20 of the 40 ms that grants cover, until they expire after 100 ms.

**2. A subset has three relays** at a site with eight or more, unless a relay would then serve over 4,096 ranks. Of 30 real gateways about 4 were slow, so some subset always had two of them.
With three, that happens at about one site in eight. With changes 1 and 3, four seeds went from 1.18 to 1.11. On seeds 5 to 8 with slow gateways, all other changes without this one gave 4.08, and 22.6 at worst.
*Cost:* half as many connections, heartbeats and reports of demand again, which the model does not charge. A very slow receiver has a queue at three relays, so resends to it rose from 72–89 MB to 155–289 MB in 21.5 GB.

**3. The end of the inbound traffic starts a probe.** A gateway's processors serve both directions, so the capacity that the controller measures beside the return traffic is half of the later one.
Its small steps needed 2 to 3 s to find that, as the real runs showed too. One long step now follows each halving of the inbound rate, but only if the capacity is below 80% of
what the site has once delivered: on an ordinary link the directions are independent, and the step would only add a queue. With changes 1 and 2, four seeds went from 1.18 to 1.10.
With the controller for short queues, three seeds with 3 + 3 gateways went from 1.23–1.31 to 1.10–1.13.

A case with gateways of 150 Mbps went from 1.16–1.23 to 1.10–1.14, and was to be this change's test. With the controller for short queues one of its seeds took 1.18, for a reason
that I did not isolate, so the gain at such rates is in doubt. The test is now one of the controller alone.

**4. A relay reports to each source the bytes of that source** that its ranks have not read, instead of an equal part of the sum. In a real run, one gateway held 32 MB for one node, and delivered 20 MB/s.
Each of 30 sources saw 1 MB of that, and went on using the gateway until the pair's window closed. One pair with such a gateway went from 2.66–2.73 to 1.33, and from 76–79 MB of resends to none.
The whole exchange went from 1.18 to 1.14, and its worst from 1.41 to 1.24. *Cost:* 16 bytes for each queued frame.

**5. A relay that uses a fifth of its share may take that of idle siblings**, at a site with more than four. It had to use three quarters. Grants cover 40 ms of the rate, so a sender with a delay of 80 ms never did,
and stayed at 3/16 of an idle link. That pair went from 10.3 to 2.1. *Cost:* the whole exchange went from 1.13 to 1.14, which is within the spread of its seeds.

## Real processes

`farlink run` had 32 + 32 Rust ranks, 8 + 8 equal relays and `subset` attachment, on 12 cores of a busy machine: Zipf pairs, 250 MB and 100 MB at 1 Gbps. Commit `9f049e24` alternated with a build that has
these and the other changes for speed. All six runs kept every promise. The ranges of three seeds overlap, so this shows that subsets of three work, and no gain.

| Time ÷ floor | First exchange | Second | A gateway is lost | A drain too |
| --- | --- | --- | --- | --- |
| Before | 1.31–1.51 | 1.11–1.17 | 1.12–1.16 | 1.07–1.12 |
| After | 1.24–1.40 | 1.07–1.22 | 1.06–1.17 | 1.04–1.11 |

## What lost

Means of four seeds without slow gateways, against the variant without the attempt.

| Attempt | Result |
| --- | --- |
| Grants in proportion to the backlog, or to its power of 1.5 | 1.23 against 1.17–1.18. This was the expected fix. I think that it corrects the lag of a slow rank too weakly |
| Three grants in four for the largest backlog | 1.17 against 1.18, with more drops at slow receivers, and half the rate for short transfers |
| The k-th largest backlog may hold 1/(k + 1) of the grants | 1.10 against 1.11, and three paused ranks could hold all |
| Four relays in a subset | 1.19 against 1.27 for two, without change 3; three gained as much. With slow gateways, 1.15 against 1.17 for three |
| Grants for 80 ms | 1.25 against 1.32 on two seeds, but control p99 was 246 ms instead of 151 |
| A grant stops counting after 30 ms | 1.28 against 1.27, and control p99 doubled |
| Steps of the rate that grow with the duration of a round | 1.25 against 1.27 |
| A notice of a long queue after 250 ms, whatever its bytes | With very slow nodes: the same time, and about half of the resends to them. A least window of 512 KiB took 1.21 against 1.18 |
| Priority by the whole backlog of a pair whose window is closed | With very slow nodes: 1.19 against 1.18 |

**Not built:** ranks that add relays while they have a long backlog. It needs dials, new routes and fragmented rank sets at the busiest time, and fixed subsets of three had already left 1.14.

**A wrong guess:** that frames for a slow gateway block the queue of each source relay. In the relays whose blockages I counted, every frame waited for the pacer.

## What stands in the way

- **One pair has three relays, and one connection from each to its node.** Zipf's busiest pair ended at 1.7 times the limit, with 12 MB of TCP windows for a LAN round trip of 86 ms.
- **A relay whose ranks all answer late does not regain its rate.** A queue at its gateway lowers the rate to what it delivers, which its grants limit to a third. Only a rate that is delivered rises again.
  That is the cause of the 22.6 above. Grants for up to 160 ms, while the relay has no frame and its path no queue, and never beyond 40 ms of its share of the link, took that seed to 1.49.
  With three relays it changed nothing (1.14), and it has not run with the fault tests, so it is left out. A gateway that was slow for one exchange did not reproduce it in a small scenario, so it had no test. It had [a later attempt](bug-low-rate-with-late-ranks.md).
- **Gateways with very different round trips.** In a first form of the model, a slow gateway's delay also applied to the wide area. With 160 ms more at two of four, a source relay stayed in the slow state for seconds,
  and the checker reported a violation in up to two of six seeds, whose text I did not record. That form did not tell the transport or the checker of the delay. With the `delay` fault instead,
  twelve seeds kept every promise, and took 1.3 to 2.9 floors.
- **Real machines.** A starved node, the cost of packets and the tail of `kilometer` on one machine are outside the model. No change was measured alone with real processes.
